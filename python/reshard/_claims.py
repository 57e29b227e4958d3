"""A store's claims as its checkpoints need them. Unlike the native store, they survive a fork or a pickle."""

from typing import Any, NamedTuple, NewType

from ._native import draw_launch

#: The token by which a trainer has a model.
Token = NewType("Token", str)


class Claim(NamedTuple):
    """What one rank brings to a save."""

    token: Token
    #: If not, the token is good only for a model that no trainer has had.
    is_made: bool
    #: Whether it came after the store's last load, whose state may be older than another trainer's.
    is_late: bool
    #: The model's newest version once it was made, or 0.
    found: int
    #: The version that this rank's state is known to take account of, or 0.
    known: int


class Claims:
    """By model, a store's claim, and the one under which it last loaded."""

    def __init__(self) -> None:
        self._unmade = Token(draw_launch())
        self._made: dict[str, Token] = {}
        self._found: dict[str, int] = {}
        #: By model and checkpoint, the looks that the trainer's state may rest on.
        self._loaded_under: dict[str, dict[int | str | None, Token]] = {}
        #: The claim under which a reader last went to another process, which can't report its load.
        self._lent_under: dict[str, Token] = {}
        #: By model, a token of this store, and that of the rank by which their group has opened.
        self._shared: dict[str, tuple[Token, Token]] = {}

    def __getstate__(self) -> dict[str, Any]:
        """A saving thread may be pickling it while the caller's thread adds a model."""
        return {key: it.copy() if isinstance(it, dict) else it for key, it in vars(self).items()}

    def keep_only_the_made(self) -> None:
        """One pickle can start several workers, of which at most one may be a model's first trainer."""
        self._unmade = Token(draw_launch())
        self._loaded_under = {model: it for model, it in self._loaded_under.items() if model in self._made}

    def own(self, model: str) -> Token:
        return self._made.get(model, self._unmade)

    def for_a_save(self, model: str, after: int | None) -> Claim:
        own, found = self.own(model), self._found.get(model, 0)
        looks = self._loaded_under.get(model, {}).values()
        is_late = any(it != own for it in looks)
        has_loaded = own in (*looks, self._lent_under.get(model))
        known = found if has_loaded or (after or 0) >= found else 0
        carried, shared = self._shared.get(model, (None, own))
        token, is_made = (shared, True) if carried == own else (own, model in self._made)
        return Claim(token, is_made, is_late, found, known)

    def note_claim(self, model: str, token: str, found: int) -> None:
        self._made[model], self._found[model] = Token(token), found

    def note_removal(self, model: str) -> None:
        """The versions that the claim has found are gone."""
        self._found.pop(model, None)

    def note_group(self, model: str, carried: Token, token: str) -> None:
        if carried == self.own(model):
            self._shared[model] = carried, Token(token)

    def note_lent_reader(self, model: str) -> None:
        """One that left before any claim may have loaded then, and a later one may be for an evaluator."""
        if self._lent_under.get(model) != self._unmade:
            self._lent_under[model] = self.own(model)

    def note_load(self, model: str, checkpoint: int | str | None, under: Token) -> None:
        self._loaded_under[model] = {checkpoint: under}

    def note_miss(self, model: str, checkpoint: int | str | None, under: Token) -> None:
        """The trainer may start afresh. That says nothing of a look at another checkpoint."""
        is_empty = checkpoint is None or (model in self._made and not self._found.get(model))
        earlier = {} if is_empty else self._loaded_under.get(model, {})
        self._loaded_under[model] = earlier | {checkpoint: under}
