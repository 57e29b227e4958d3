//! A checkpoint goes all the way round: import, resharded reads, a publish from row shards, and export.
//!
//! `$RESHARD_TEST_MODEL` may name a safetensors file to use, such as GPT-2's. `--nocapture` shows the times.

use std::{env, path::PathBuf, time::Instant};

use crate::common::{
    Cluster,
    tensors::{check_fetch, cut, load, publish_ranks, random_model, save},
};
use futures::future::{join_all, try_join_all};
use reshard_client::{PublishOptions, Selector};
use safetensors::Dtype;

fn generate(cluster: &Cluster) -> PathBuf {
    let tensors: [(&str, Dtype, &[u64]); 6] = [
        ("wte.weight", Dtype::F32, &[5027, 192]),
        ("h.0.attn.bias", Dtype::F32, &[1, 1, 64, 64]),
        ("h.0.attn.c_attn.weight", Dtype::F32, &[192, 576]),
        ("h.0.attn.c_attn.bias", Dtype::F32, &[576]),
        ("h.0.mlp.c_proj.weight", Dtype::BF16, &[767, 191]),
        ("logit_scale", Dtype::F32, &[]),
    ];
    let path = cluster.home.path("generated.safetensors");
    save(&random_model(1, &tensors), &path, Some([("format".into(), "pt".into())].into()));
    path
}

async fn timed<T>(step: &str, work: impl Future<Output = T>) -> T {
    let start = Instant::now();
    let result = work.await;
    println!("{step}: {:.2} s", start.elapsed().as_secs_f64());
    result
}

#[tokio::test(flavor = "multi_thread")]
async fn a_checkpoint_survives_every_cut() {
    let cluster = Cluster::start();
    let path = env::var_os("RESHARD_TEST_MODEL").map_or_else(|| generate(&cluster), PathBuf::from);
    let path = std::path::absolute(path).unwrap();
    let (model, metadata) = load(&path);
    let imported = timed("import", async { cluster.json(&["import", "m", path.to_str().unwrap()]) }).await;
    println!("{imported}");
    let hosts = try_join_all((0..3).map(|node| cluster.connect(&cluster.url, Some(node)))).await.unwrap();

    for (step, rows, columns) in [("read and check 4 columns", 1, 4), ("read and check 2 x 3 blocks", 2, 3)] {
        let views: Vec<_> = (0..rows * columns)
            .map(|rank| cut(&model, &[(rank / columns, rows), (rank % columns, columns)]))
            .collect();
        let reads = views
            .iter()
            .zip(hosts.iter().cycle())
            .map(|(view, host)| check_fetch(host, "m", Selector::Latest, view));
        assert!(timed(step, join_all(reads)).await.iter().all(|&version| version == 1));
    }

    let ranks: Vec<_> = (0..8).map(|rank| cut(&model, &[(rank, 8)])).collect();
    let meta = Some(cluster.json(&["show", "m"])["meta"].to_string());
    let options = PublishOptions { meta, ..PublishOptions::default() };
    assert_eq!(
        timed("publish 8 row shards", publish_ranks(&hosts, "again", &ranks, options)).await.unwrap(),
        1
    );

    timed("export", async { cluster.json(&["export", "again", "out.safetensors"]) }).await;
    assert_eq!(load(&cluster.home.path("out.safetensors")), (model, metadata));
}
