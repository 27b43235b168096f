"""The `SearchBackend` of the CPU search."""

from refbank.search.backend import SearchBackend
from refbank.search.cpu.index import ExactIndex, prepare_indexes, search_indexes


class CpuBackend:
    load_index = staticmethod(ExactIndex.from_arrays)
    update_index = staticmethod(ExactIndex.update)
    prepare_indexes = staticmethod(prepare_indexes)
    search_indexes = staticmethod(search_indexes)


CPU_BACKEND: SearchBackend = CpuBackend()
