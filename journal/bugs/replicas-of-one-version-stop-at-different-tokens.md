# Replicas of one version stopped at different tokens

**Found by** an independent tester (a model).

**How it showed.** A fleet started with `--load-format reshard`, and the trainer then changed the token that ends a text. A replica that joined later stopped at it, and the earlier ones didn't, under the same label.

**Cause.** A replica reads its small files once, and only `config.json` and code were compared afterwards.

**Fix.** A replica whose files came from the store refuses a version with other stop tokens, sampling defaults, chat template or tokenizer. The error asks for a restart.

| Option | Verdict |
|---|---|
| Compare the files' bytes | A trainer saves an imported tokenizer in its own way, adds a padding token and repeats the tokenizer's end in `generation_config.json`. Every ordinary run would be refused. |
| Apply the files in the load | Tokenizers and templates live in each engine's HTTP processes, and requests that are already tokenised would cross the change. |
| Stop the server, so that it restarts | A whole fleet would stop at once. |
| Compare what the files mean | Chosen. The stop tokens are one set, from both configs and the tokenizer. |

A replica that started from a checkpoint isn't checked: its operator chose those files, and TRL changes the special tokens in ordinary runs. A version leaves alone what it has no file for. A tokenizer that needs its own code is compared by its bytes. [Processors and vLLM's own stop tokens](replicas-of-one-version-see-images-differently.md) came later.

**Cost.** Each rank of such a replica keeps a few copies of the tokenizer's files, and compares them while it stages. It loads a tokenizer only when the bytes are new.

**Tests.** `test_a_replica_that_took_its_files_from_the_store_refuses_others` and the one after it, in `python/tests/test_engine_settings.py`.
