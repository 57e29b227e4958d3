use serde_json::{Value, json};

use super::*;

fn example() -> Value {
    json!({
        "name": "example", "seed": 1, "versions": 4,
        "tensors": [
            {"name": "expert.{i}", "count": 14, "shape": [5, 3], "dtype": "f8_e4m3"},
            {"name": "scale", "shape": [], "dtype": "f32"}
        ],
        "writers": {"mesh": [2, 4], "relaunch_at": [3], "rules": [
            {"match": "expert.*", "placements": ["R", "S0"], "only": {"0": "i"}},
            {"match": "*", "placements": ["R", "R"], "only": {"1": 3}}
        ]},
        "readers": [{"name": "nested", "mesh": [2, 2, 2], "every": 2, "lag": 1, "from_version": 3,
            "rules": [{"match": "expert.1*", "placements": ["S0", "R", "S0"]}]}],
        "faults": [{"version": 2, "phase": "fetch", "at": 0.5, "action": "kill_wipe", "node": "stager:0", "for_ms": 10}]
    })
}

fn boxes(mesh: &Mesh, rank: u32) -> Vec<String> {
    let describe =
        |part: &Part| format!("{:?} {:?}+{:?}", part.indices().collect::<Vec<_>>(), part.offset, part.size);
    mesh.parts(rank).iter().map(describe).collect()
}

#[test]
fn splits_are_ceil_sized_and_only_picks_ranks() {
    let writers = Workload::parse(&example().to_string()).unwrap().writers;
    assert_eq!(boxes(&writers, 0), ["[0, 2, 4, 6, 8, 10, 12] [0, 0]+[2, 3]"]);
    assert_eq!(boxes(&writers, 6), ["[1, 3, 5, 7, 9, 11, 13] [4, 0]+[1, 3]"]);
    assert_eq!(boxes(&writers, 7), ["[1, 3, 5, 7, 9, 11, 13] [5, 0]+[0, 3]", "[0] []+[]"]);
    assert_eq!(writers.union_bytes(&writers.originals(0..8)), 14 * 15 + 4);
}

#[test]
fn placements_nest_and_readers_skip_what_no_rule_fits() {
    let workload = Workload::parse(&example().to_string()).unwrap();
    let group = &workload.groups[0];
    assert_eq!(boxes(&group.mesh, 1), ["[1] [2, 0]+[1, 3]", "[10, 11, 12, 13] [2, 0]+[1, 3]"]);
    assert_eq!(boxes(&group.mesh, 7), ["[1] [4, 0]+[1, 3]", "[10, 11, 12, 13] [4, 0]+[1, 3]"]);
    assert_eq!(group.mesh.originals(0..8), [0, 1, 4, 5].into());
    assert_eq!(group.mesh.union_bytes(&(0..4).collect()), 5 * 3 * 3);
    assert_eq!(
        (1..=6).map(|newest| group.reads(newest)).collect::<Vec<_>>(),
        [None, None, None, Some(3), None, Some(5)]
    );
}

#[test]
fn every_built_in_workload_is_valid() {
    for (name, text) in BUILT_IN {
        assert_eq!(Workload::parse(text).unwrap().name, *name);
    }
    let full = Workload::parse(&read("halvard-full".as_ref()).unwrap()).unwrap();
    assert_eq!((full.tensor_count, full.model_bytes), (2000, 2000 * 8192 * 4272 * 2));
}

#[test]
fn settings_amend_a_workload_and_ranks_are_dealt_as_it_says() {
    let with = |settings: &[&str]| {
        let settings: Vec<_> = settings.iter().map(|&setting| setting.to_owned()).collect();
        Workload::parse(&amend(example().to_string(), &settings)?)
    };
    let in_order = with(&["readers.0.ranks_per_host=3"]).unwrap();
    assert_eq!(in_order.groups[0].hosts, [&[0, 1, 2][..], &[3, 4, 5], &[6, 7]]);
    let mut shuffled =
        with(&["readers.0.ranks_per_host=3", "readers.0.shuffled=true"]).unwrap().groups[0].hosts.concat();
    assert!(!shuffled.is_sorted());
    shuffled.sort();
    assert_eq!(shuffled, in_order.groups[0].hosts.concat());

    assert_eq!(
        [in_order, with(&["changed_fraction=0.99"]).unwrap()].map(|workload| workload.spoiled_fraction),
        [1.0, 0.0]
    );
    for (setting, problem) in [
        ("seed", "KEY=JSON"),
        ("name=plain", "no JSON"),
        ("readers.1.lag=1", "no object"),
        ("sed=1", "unknown field"),
    ] {
        assert!(with(&[setting]).unwrap_err().message.contains(problem), "{setting}");
    }
}

#[test]
fn errors_name_the_key() {
    let cases = [
        ("", "verions", json!(3), "verions: unknown field"),
        ("", "versions", json!(0), "versions: must"),
        ("", "changed_fraction", json!(1.5), "changed_fraction: must"),
        ("", "changed_fraction", json!([]), "changed_fraction: must"),
        ("/tensors/1", "changed_fraction", json!([0.5, -1]), "tensors[1].changed_fraction: must"),
        ("", "interval_ms", json!(-1), "interval_ms: invalid value"),
        ("/readers/0", "until_version", json!(2), "readers[0].until_version: must"),
        ("/readers/0", "turnover", json!(1.1), "readers[0].turnover: must"),
        ("", "changes", json!("leaps"), "changes: unknown variant"),
        ("", "spoiled_fraction", json!(2), "spoiled_fraction: must"),
        ("/writers", "relaunch_at", json!([1]), "writers.relaunch_at: each must"),
        ("/writers", "relaunch_meshes", json!({"2": [2, 4]}), "writers.relaunch_meshes: each key"),
        (
            "/writers",
            "relaunch_meshes",
            json!({"3": [8]}),
            "writers.relaunch_meshes.3.rules[0].placements: needs",
        ),
        ("/writers", "relaunch_pauses_ms", json!({"2": 1}), "writers.relaunch_pauses_ms: each key"),
        ("", "events", json!({"late": [5]}), "events: each version"),
        ("/readers/0", "ranks_per_host", json!(0), "readers[0].ranks_per_host: must"),
        ("/readers/0", "late", json!({"hosts": 1, "from_version": 4}), "readers[0].late.hosts: must"),
        ("/faults/0", "down_from", json!(1), "faults[0].down_from: goes only"),
        ("/tensors/0", "dtype", json!("f12"), "tensors[0].dtype: unknown variant"),
        ("/tensors/0", "name", json!("plain"), "tensors[0].name: needs {i}"),
        ("/tensors/0", "count", json!(u64::MAX), "tensors[0].count: must"),
        ("/tensors/0", "shape", json!([u64::MAX, 0, 7]), "tensors[0].shape: takes"),
        ("/tensors/1", "name", json!("expert.3"), "tensors[1].name: \"expert.3\" is used twice"),
        ("/writers", "mesh", json!([0, 4]), "writers.mesh: must"),
        ("/writers/rules/0", "placements", json!(["R"]), "writers.rules[0].placements: needs"),
        ("/writers/rules/0", "placements", json!(["R", "X"]), "writers.rules[0].placements[1]: \"X\""),
        (
            "/writers/rules/1",
            "placements",
            json!(["R", "S0"]),
            "writers.rules[1].placements: tensor \"scale\"",
        ),
        ("/writers/rules/1", "only", json!({"1": 4}), "writers.rules[1].only: mesh dimension 1"),
        ("/writers/rules/1", "only", json!({"2": "i"}), "writers.rules[1].only: the mesh has no"),
        ("/writers/rules/1", "match", json!("x"), "writers.rules: none fits tensor \"scale\""),
        ("/readers/0", "every", json!(0), "readers[0].every: must"),
        ("/readers/0", "lagg", json!(1), "readers[0].lagg: unknown field"),
        ("/faults/0", "node", json!("stager"), "faults[0].node: \"stager\""),
        ("/faults/0", "version", json!(5), "faults[0].version: must"),
        ("/faults/0", "until_version", json!(3), "faults[0].for_ms: must"),
        ("/readers/0", "offset", json!(2), "readers[0].offset: must"),
        ("/readers/0", "replace_every", json!(0), "readers[0].replace_every: must"),
        ("/readers/0", "loads_until", json!(2), "readers[0].loads_until: needs"),
        ("", "racks", json!(0), "racks: must"),
        ("", "sites", json!({"far": {"mbit": 0}}), "sites.far.mbit: must"),
        ("", "sites", json!({"far": {"mbit": 1, "round_trip_ms": -1}}), "sites.far.round_trip_ms: must"),
        ("", "sites", json!({"home": {"mbit": 1}}), "sites.home: is the name"),
        ("/readers/0", "site", json!("far"), "readers[0].site: must"),
        ("/faults/0", "at", json!(-1), "faults[0].at: must"),
    ];
    for (object, key, value, expected) in cases {
        let mut workload = example();
        workload.pointer_mut(object).unwrap()[key] = value;
        let error = Workload::parse(&workload.to_string()).unwrap_err();
        assert!(error.message.starts_with(expected), "{error} should start with {expected}");
    }
}
