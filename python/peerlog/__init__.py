"""Ask and feed a Peerlog peer. Start at `connect`."""

from ._answer import Answer, IncompleteError, Missing
from ._connect import connect
from ._errors import BusyError, PeerlogError, RefusedError, UnavailableError
from ._peer import Peer
from ._upload import LoadReport
from ._values import Value

__all__ = [
    "Answer",
    "BusyError",
    "IncompleteError",
    "LoadReport",
    "Missing",
    "Peer",
    "PeerlogError",
    "RefusedError",
    "UnavailableError",
    "Value",
    "connect",
]
