"""Small files that travel with a version, such as a config and a tokenizer.

Each is a tensor of bytes, so it is committed with the weights, and stored again only if it changes.
"""

from collections.abc import Mapping

from ._arguments import refuse
from ._errors import InvalidArgument
from ._shard import Shard

#: A tensor whose name starts with this is a file. `reshard import` and `export` know it too.
FILE_PREFIX = ".files/"


def file_shards(*groups: Mapping[str, bytes | str] | None) -> list[Shard]:
    """The shards for some files, given by name. A later group's file replaces an earlier one's."""
    import numpy as np

    shards = {}
    for group in groups:
        if not isinstance(group, Mapping | None):
            raise refuse("files", "a mapping from a file's name to its contents", group)
        for name, contents in (group or {}).items():
            if not isinstance(contents, bytes | str):
                raise refuse(f"file {name!r}", "bytes or a string", contents)
            if not isinstance(name, str) or any(not it or it.startswith(".") for it in name.split("/")):
                raise InvalidArgument(f"a file needs a relative name with no hidden part, not {name!r}")
            if "/" not in name and (name.endswith(".safetensors") or ".safetensors.index." in name):
                raise InvalidArgument(f"file {name!r} has a name that an export gives to weights")
            data = contents.encode() if isinstance(contents, str) else contents
            shards[name] = Shard(FILE_PREFIX + name, np.frombuffer(data, np.uint8), (0,), (len(data),))
    return list(shards.values())
