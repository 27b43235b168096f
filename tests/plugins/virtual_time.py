"""An event loop for tests of timers."""

import asyncio


class VirtualTimeLoop(asyncio.SelectorEventLoop):
    """Skips to the next timer instead of waiting for it."""

    def __init__(self):
        super().__init__()
        self.now, select = 1000.0, self._selector.select

        def skip_timeout(timeout):
            assert timeout is not None, "every task waits, and no timer is set"
            self.now += timeout + 1e-7
            return select(0)

        self._selector.select = skip_timeout

    def time(self):
        return self.now
