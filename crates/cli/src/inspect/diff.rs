//! `reshard diff`.

use reshard_base::{Result, timing::PATIENCE};
use reshard_client::{DType, Diff, Selector, TensorDiff};
use reshard_hf::file_in;
use reshard_wire::{VersionInfo, percent};
use serde_json::{Value, json};

use crate::{
    client::{Client, parse_selector},
    output,
};

/// How many tensors the text lists without `--all`.
const SHOWN_TENSORS: usize = 20;

#[derive(clap::Args)]
pub struct DiffArgs {
    /// The model
    model: String,
    /// A version's number, a pin's name or step:N
    #[arg(value_parser = parse_selector)]
    a: Selector,
    /// Another version, earlier or later
    #[arg(value_parser = parse_selector)]
    b: Selector,
    /// List every tensor by name, as --json does [default: the 20 that differ most]
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    client: Client,
}

pub async fn diff(DiffArgs { model, a, b, all, client }: DiffArgs) -> Result<()> {
    let store = client.connect().await?;
    let diff = store.diff(&model, a, b, client.bulk_timeout()).await;
    store.close(PATIENCE).await;
    let Diff { from, to, tensors } = diff?;
    let (files, tensors): (Vec<_>, Vec<_>) = tensors.into_iter().partition(|it| file_in(&it.name).is_some());
    let files =
        Vec::from_iter(files.iter().filter(|it| it.changed != Some(0)).filter_map(|it| file_in(&it.name)));
    let compared = || tensors.iter().filter(|it| it.changed.is_some() && !it.is_alias);
    let (changed, elements): (u64, u64) =
        (compared().filter_map(|it| it.changed).sum(), compared().map(TensorDiff::elements).sum());
    let fraction = changed as f64 / elements.max(1) as f64;
    let json = json!({
        "model": model, "a": from.number, "b": to.number, "changed": changed, "elements": elements,
        "changed_fraction": fraction, "tensors": Value::from_iter(tensors.iter().map(tensor_json)), "files": files,
    });
    client.format.print(json, || {
        let differing = tensors.iter().filter(|it| it.changed != Some(0)).count();
        let mut parts = vec![format!(
            "From version {} to {} of {model:?}, {changed} of {elements} elements ({}) and {differing} of {} tensors differ.\n",
            name(&from),
            name(&to),
            percent(fraction),
            tensors.len(),
        )];
        parts.extend((differing > 0 || all).then(|| table(&tensors, all)));
        let listed = output::escape(&output::list(&files));
        parts.extend((!files.is_empty()).then(|| format!("These files differ: {listed}")));
        parts.join("\n")
    })
}

fn name(version: &VersionInfo) -> String {
    version.step.map_or(version.number.to_string(), |step| format!("{} (step {step})", version.number))
}

fn tensor_json(tensor: &TensorDiff) -> Value {
    let form = |(dtype, shape): &(DType, Vec<u64>)| json!({ "dtype": dtype.name(), "shape": shape });
    json!({
        "name": tensor.name,
        "status": tensor.status(),
        "changed": tensor.changed,
        "elements": tensor.elements(),
        "changed_fraction": tensor.changed_fraction(),
        "a": tensor.from.as_ref().map(form),
        "b": tensor.to.as_ref().map(form),
    })
}

fn table(tensors: &[TensorDiff], all: bool) -> String {
    let mut shown = Vec::from_iter(tensors.iter().filter(|it| all || it.changed != Some(0)));
    let count = shown.len();
    if !all {
        let share = |tensor: &TensorDiff| tensor.changed_fraction().unwrap_or(f64::INFINITY);
        shown.sort_by(|one, other| share(other).total_cmp(&share(one)));
        shown.truncate(SHOWN_TENSORS);
    }
    let rows = shown.iter().map(|tensor| {
        let forms = tensor.from.iter().chain(&tensor.to).map(|(dtype, shape)| format!("{dtype} {shape:?}"));
        let mut forms = Vec::from_iter(forms);
        forms.dedup();
        let share = tensor.changed_fraction().map_or(tensor.status().into(), percent);
        [tensor.name.clone(), share, output::list(tensor.changed), forms.join(" to ")]
    });
    let table = output::headed(["TENSOR", "SHARE", "CHANGED", "FORM"], rows);
    match count - shown.len() {
        0 => table,
        rest => format!("{table}{rest} more differ; --all lists every tensor.\n"),
    }
}
