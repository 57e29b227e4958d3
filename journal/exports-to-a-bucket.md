# The order of an export to a bucket

## Problem

A bucket followed a local folder's order: spoil the index, delete the old files, name the new ones. On a disk that takes a
moment, and no step happens twice. In a bucket, [a kill left no weights at all](bugs/killed-export-leaves-no-checkpoint-in-the-bucket.md),
and [a repeated DELETE removed a new shard](bugs/late-delete-destroys-a-finished-export.md).

## Options

| Option | Verdict |
|---|---|
| Keep the order, and delete with `If-Match` | It mends only the second bug, and not on servers that ignore the header. |
| A prefix for each export, and a pointer to it | No loader follows the pointer. |
| **New shards, then the index, then the deletions** | Chosen. The index's one write switches the versions. |

A local folder keeps its order, because [some loaders list the folder](bugs/export-gives-loader-a-mix.md). In a bucket such a
loader can now find two versions, which is better than a kill leaving none. A hidden object names both versions' shards
meanwhile, so the next export removes whatever a killed one has left.

## Files with fixed names

| File | Rule |
|---|---|
| Small files | They are written only if they differ, and then behind an index that doesn't load. A kill there leaves the weights, but no checkpoint. |
| `model.safetensors`, with the same small files | One write replaces it. |
| `model.safetensors`, with other small files | Loaders take it whatever the index says. The first plan was to overwrite it last, but a kill would then leave old weights that load with a new tokenizer. So the new weights get a shard's name, and the old file goes once they are there. |
| An adapter | It has no index, so its config is spoiled and written last instead. |

## Late requests

An attempt that got no answer may arrive after its export, or after the next one. Testers showed that with
[a PUT](bugs/late-put-destroys-a-finished-adapter-export.md) and [a DELETE](bugs/late-delete-destroys-the-next-export.md).
The options that lost were weighed on paper.

| Option | Verdict |
|---|---|
| `If-Match` on every request | Not enough. An ETag is a hash of the bytes, and exporting an earlier version brings those back. |
| Keep the lock until a repeated request's signature has expired | One dropped connection would shut a prefix for 15 minutes. |
| **Write each file as a multipart upload** | Chosen. An upload can be completed only once. |
| **Overwrite a small file with unique bytes, and delete just those** | Chosen. The prefix doesn't load at that moment anyway. |
| **The same for weights whose name may come back** | Chosen [later](bugs/late-delete-removes-identical-weights.md). Loaders prefer `model.safetensors` to the index, so a kill just then leaves a prefix that doesn't load. That is better than a loss. |
| **Note a repeated deletion of `model.safetensors`, and never use that name again** | Chosen. It also holds on a server that ignores `If-Match`. |

The note follows the deletion. If an export dies between the two, `If-Match` still guards the name.
