"""The code that comes with a model's files. An engine reads it, and never runs what a version brings."""

from __future__ import annotations

import ast
import functools
import re
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, replace
from typing import Any

from .fallbacks import declares, falls_back_on, nodes_of

CODE = "*.py"
OF_CONFIG, OF_MODEL = "configuration", "modeling"
#: The ways to make a dict of a config, which may then become a call's arguments.
TAKES_ALL = re.compile(r"\b(to_dict|to_diff_dict|vars|asdict)\(|__dict__|getattr\([\w.]*config, *\w")


@dataclass(frozen=True)
class OwnCode:
    #: Their text, by name.
    files: Mapping[str, str]
    #: By dotted names, the settings that the trainer's class of config fills in, if the trainer has said.
    defaults: Mapping[str, object] | None = None

    @staticmethod
    def among(files: Mapping[str, bytes], config: Mapping[str, Any]) -> OwnCode:
        """A checkpoint may also have scripts, which its classes don't import."""
        usual = (it for it in files if it.startswith((OF_CONFIG, OF_MODEL)) and it.endswith(".py"))
        wanted, found = [*usual, *map(_file_of, _classes(config))], {}
        for name in wanted:
            if name in files and name not in found:
                found[name] = files[name].decode(errors="replace")
                wanted += map(_file_of, re.findall(r"from +\.(?: +import +)?(\w+)", found[name]))
        return OwnCode(found)

    def beside(self, other: OwnCode) -> OwnCode:
        return replace(self, files={**other.files, **self.files})

    def within(self, part: str) -> OwnCode:
        """For the settings of one part of the model."""
        paths = ((name.partition("."), it) for name, it in (self.defaults or {}).items())
        inner = {name: it for (outer, _, name), it in paths if outer == part}
        return self if self.defaults is None else replace(self, defaults=inner)

    def strangers(self, config: Mapping[str, Any], ours: OwnCode, *our_configs: Any) -> Iterator[str]:
        """The classes and files that the engine's checkpoint lacks. Its host may have none of the files."""
        # A checkpoint may name a file that imports its class, while saving names the one that defines it.
        entries = {name for it in our_configs for name in _classes(it)}
        known = set(map(_class_of, entries))
        nodes = [(file, it) for file, code in ours.files.items() for it in nodes_of(code)]
        known |= {it.name for _, it in nodes if isinstance(it, ast.alias) and it.asname in known}
        defined = {(file, it.name) for file, it in nodes if isinstance(it, ast.ClassDef)}
        classes, elsewhere = [it for it in _classes(config) if _file_of(it) in self.files], set()
        for it in classes:
            homes = {file for file, name in defined if name == _class_of(it)}
            if _class_of(it) not in known or (it not in entries and homes and _file_of(it) not in homes):
                yield it
            elif not homes:
                elsewhere.add(_file_of(it))
        if classes:
            shared = sorted(self.files.keys() & ours.files.keys() - elsewhere)
            yield from (it for it in shared if self.files[it] != ours.files[it])

    def minds(self, name: str, settings: Mapping[str, object], *, is_added: bool) -> bool:
        """Whether the code may compute otherwise for a setting that a version has added, or has dropped."""
        configs = [it for file, it in self.files.items() if file.startswith(OF_CONFIG)]
        models = [it for file, it in self.files.items() if not file.startswith(OF_CONFIG)]
        # A class of config may take a setting in, and keep it under another name, which is compared.
        is_declared = _spell(configs, name, get_all=True)
        # A dict of settings may become the arguments of a call in any file.
        get_all = "." in name or any(map(TAKES_ALL.search, self.files.values()))
        if not (is_added and is_declared) and (
            not _spell(models, name, get_all=get_all)
            or any(falls_back_on(it, name, settings) for it in models)
        ):
            return False
        if not is_added:
            return True
        own = name.rpartition(".")[2]
        is_set = any(re.search(rf"self\.{re.escape(own)}\b", it) for it in configs)
        if not (is_declared or is_set) and _is_written(models, own):
            return False
        if self.defaults is None:
            return not any(declares(it, name, settings) for it in self.files.values())
        return name not in self.defaults or self.defaults[name] != settings[name]


def _spell(codes: Iterable[str], name: str, *, get_all: bool) -> bool:
    """However code reads a setting, it spells its name, or that of a dict which has it."""
    *outer, own = name.split(".")
    names = {own, *(it for it in outer if not it.endswith("config")), *(f"**{it}" for it in outer)}
    return any(names & _words(it, get_all) for it in codes)


@functools.cache
def _words(code: str, gets_all: bool) -> set[str]:
    """An argument, a field or an attribute of `self` is a setting only in code that is given them all."""
    nodes, words = nodes_of(code), set()
    classes = (it for it in nodes if isinstance(it, ast.ClassDef) and it.name.endswith("Config"))
    in_a_config = {node for it in classes for node in ast.walk(it)}
    for node in nodes:
        match node:
            case ast.Attribute(ctx=ast.Store()):
                pass
            case ast.keyword(None, ast.Attribute(_, word) | ast.Name(word)):
                words.add(f"**{word}")
            case ast.Attribute(ast.Name("self"), word) | ast.arg(word) | ast.AnnAssign(ast.Name(word)):
                if gets_all or node in in_a_config:
                    words.add(word)
            case ast.Attribute(_, word) | ast.Constant(str(word)):
                words.add(word)
    return words


def _is_written(codes: Iterable[str], name: str) -> bool:
    """Whether the model puts a setting into its config. To ask if it is there already, it would quote it."""
    code, word = "\n".join(codes), re.escape(name)
    return bool(re.search(rf"config\.{word} *=[^=]", code)) and not re.search(f"[\"']{word}[\"']", code)


def _classes(config: Mapping[str, Any]) -> list[str]:
    """One from another repository is called "team/repository--module.Class"."""
    return [it.rpartition("--")[2] for it in (config.get("auto_map") or {}).values() if isinstance(it, str)]


def _file_of(name: str) -> str:
    return f"{name.partition('.')[0]}.py"


def _class_of(name: str) -> str:
    return name.rpartition(".")[2]
