"""A real SGLang that serves embeddings from two HTTP processes."""

from concurrent.futures import ThreadPoolExecutor

from reshard.torch import Publisher

from .models import save
from .sglang_server import serving
from .test_sglang import llama


def test_an_embedding_names_its_version_in_a_process_that_no_follower_has_called(store, model, tmp_path):
    save(trainer := llama(0).bfloat16(), tmp_path)
    with (
        serving(tmp_path, "--is-embedding", "--tokenizer-worker-num=2") as server,
        Publisher(store, model, trainer, names="checkpoint") as publisher,
        ThreadPoolExecutor(16) as pool,
    ):
        for _ in range(4):
            info = store.info(model, publisher.publish().wait())
            update = {"model": model, "version": info.version, "run": info.run, "pin": None, "name": None}
            update |= {"time_ms": round(info.time * 1000), "timeout": 600}
            server.post_signed("reshard/apply", **update)
            for it in pool.map(lambda _: server.post("encode", input_ids=[5, 17])["meta_info"], range(32)):
                assert it["weight_version"] == str(info.version)
                assert "weight_version" not in it["finish_reason"]
            labels = server.post("v1/embeddings", model="it", input=["5 17", "9"])["metadata"]
            assert labels["weight_versions"] == [
                {"index": it, "version": str(info.version)} for it in range(2)
            ]
