"""The nodes that a client knows. It stays with one until that fails it, or names another as the leader."""

import math
import random
import time
from collections.abc import Sequence

# The others may still name a leader that this client cannot reach.
DOUBTED_FOR = 5.0


class Nodes:
    def __init__(self, urls: Sequence[str]) -> None:
        self.urls = list(dict.fromkeys(url.strip().rstrip("/") for url in urls))
        if not self.urls or not all(url.startswith(("http://", "https://")) for url in self.urls):
            raise ValueError(f"`url` must be one or more URLs, as in http://127.0.0.1:7400, not {urls!r}")
        self.current = random.choice(self.urls)
        self._failed_at: dict[str, float] = {}

    def follow(self, leader: str | None) -> None:
        if leader in self.urls and self._is_hopeful(leader):
            self.current = leader

    def leave(self, url: str) -> None:
        """Moves on once, however many requests `url` has failed."""
        self._failed_at[url] = time.monotonic()
        if self.current == url:
            self.current = self.after(url)

    def after(self, url: str) -> str:
        at = self.urls.index(url)
        others = self.urls[at + 1 :] + self.urls[:at] or [url]
        return next(filter(self._is_hopeful, others), others[0])

    def _is_hopeful(self, url: str) -> bool:
        return time.monotonic() > self._failed_at.get(url, -math.inf) + DOUBTED_FOR
