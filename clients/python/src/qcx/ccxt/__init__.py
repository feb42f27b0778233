"""CCXT exchange classes for a qcx gateway. They need the extra `qcx-client[ccxt]`."""

import ccxt
import ccxt.async_support
import ccxt.pro

from ._rest import Exchange
from ._streams import AsyncExchange

__all__ = ["AsyncExchange", "Exchange", "register_exchange"]


def register_exchange() -> None:
    """Adds `qcx` to CCXT, for programs that look up an exchange by its ID."""
    classes = {ccxt: Exchange, ccxt.async_support: AsyncExchange, ccxt.pro: AsyncExchange}
    for module, exchange_class in classes.items():
        setattr(module, "qcx", exchange_class)  # noqa: B010
        if "qcx" not in module.exchanges:
            module.exchanges.append("qcx")
