"""One adapter per interface. Each interprets answers as its user documentation says."""

from .base import Adapter
from .direct import CliAdapter, PythonAdapter, RustAdapter
from .fix import FixAdapter
from .http import RestAdapter, WebSocketAdapter

# Each interface trades the account with its index plus 1.
ADAPTERS: dict[str, type[Adapter]] = {
    "rust": RustAdapter,
    "python": PythonAdapter,
    "cli": CliAdapter,
    "rest": RestAdapter,
    "websocket": WebSocketAdapter,
    "fix": FixAdapter,
}
