"""The credentials that operators gave in their plans' URLs. They are never journaled."""

from collections.abc import Collection

from ringserve.protocol.control import Load
from ringserve.protocol.plan.url import has_credentials


class PrivateUrls:
    """New credentials renew a source's for all its loads. A URL with none takes none away."""

    def __init__(self) -> None:
        self.revision = 0
        self._by_source: dict[str, str] = {}
        self._without: set[int] = set()
        """The generations that were loaded with no credentials, as after those have expired."""

    def note(self, source: str, url: str, generation: int = 0, *, is_new: bool = False) -> None:
        if not url:
            return
        before = self._by_source.get(source), generation in self._without
        if has_credentials(url) or not has_credentials(self._by_source.get(source, "")):
            self._by_source[source] = url
            self._without.discard(generation)
        elif is_new:
            self._without.add(generation)
        self.revision += before != (self._by_source[source], generation in self._without)

    def of(self, load: Load) -> str:
        return "" if load.generation in self._without else self._by_source.get(load.plan.model, "")

    def keep_only(self, loads: Collection[Load]) -> None:
        sources = {load.plan.model for load in loads}
        self._by_source = {at: url for at, url in self._by_source.items() if at in sources}
        self._without &= {load.generation for load in loads}
