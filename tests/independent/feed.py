"""The path from the encoder to one splitter's UDP input, which can drop and delay datagrams."""

import math
import time
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, field

# A backlog drains at 1.5 times the stream rate.
LAG_DECREASE_PER_SECOND = 0.5


@dataclass
class Feed:
    address: str
    pending_drop_count: int = 0
    target_lag_s: float = 0
    lag_s: float = 0
    _updated_time: float = -math.inf
    _queue: deque[tuple[float, bytes]] = field(default_factory=deque)

    def forward_datagram(self, datagram: bytes) -> Iterator[bytes]:
        """Drop or queue `datagram`, and yield the queued datagrams that are due."""
        now = time.monotonic()
        decrease_s = (now - self._updated_time) * LAG_DECREASE_PER_SECOND
        self.lag_s, self._updated_time = max(self.target_lag_s, self.lag_s - decrease_s), now
        if self.pending_drop_count:
            self.pending_drop_count -= 1
        else:
            self._queue.append((now, datagram))
        while self._queue and self._queue[0][0] <= now - self.lag_s:
            yield self._queue.popleft()[1]
