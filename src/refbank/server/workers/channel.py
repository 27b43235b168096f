"""The messages between a worker process and its node: pickles, each after its length."""

from __future__ import annotations

import pickle
from typing import Any, BinaryIO, NamedTuple

LENGTH_BYTES = 8

_streams: tuple[BinaryIO, BinaryIO]  # from and to the node; only a worker has them


class Request(NamedTuple):
    """What a worker asks its node during a call. Any other message is the call's result."""

    content: Any


def encode_message(message: Any) -> bytes:
    content = pickle.dumps(message)
    return len(content).to_bytes(LENGTH_BYTES, "little") + content


def connect_to_node(input_stream: BinaryIO, output_stream: BinaryIO) -> None:
    global _streams
    _streams = input_stream, output_stream


def send_message(message: Any) -> None:
    _streams[1].write(encode_message(message))
    _streams[1].flush()


def receive_message() -> Any:
    """Raises EOFError if the node has exited."""
    return pickle.loads(_streams[0].read(int.from_bytes(_streams[0].read(LENGTH_BYTES), "little")))


def ask_node(content: Any) -> Any:
    """Return the result of the running call's `answer_request`."""
    send_message(Request(content))
    return receive_message()
