# CCXT has no type information.
# mypy: ignore-errors
"""Converts CCXT's order arguments to the gateway's fields."""

import uuid

import ccxt
from ccxt.base.precise import Precise

from ._formats import TIMES_IN_FORCE

MAX_DECIMAL_PLACES = 18
TRIGGER_KEYS = ("triggerPrice", "stopPrice", "stopLossPrice")


def identify_request(params):
    """Returns the `params` that are set, with a `client_order_id`."""
    fields = {key: value for key, value in (params or {}).items() if value is not None}
    return {"client_order_id": fields.pop("clientOrderId", None) or uuid.uuid4().hex} | fields


def identify_target(id, params):
    """Returns the gateway's reference to an existing order, and the remaining `params`."""
    # Other exchanges need `trigger` or `stop` to find a trigger order.
    fields = ccxt.Exchange.omit(params or {}, ["trigger", "stop"])
    client_order_id = fields.pop("clientOrderId", None)
    if not id and not client_order_id:
        raise ccxt.ArgumentsRequired("qcx requires id or clientOrderId")
    return str(id) if id else f"client:{client_order_id}", fields


def pop_time_in_force(params):
    """Returns CCXT's name of the requested time in force, if there is one."""
    time_in_force = params.pop("timeInForce", "").upper() or None
    if not params.pop("postOnly", False):
        return time_in_force
    if time_in_force not in (None, "GTC", "PO"):
        raise ccxt.InvalidOrder(f"qcx cannot combine postOnly with timeInForce {time_in_force}")
    return "PO"


class OrderFields:
    def _convert_terms(self, symbol, type, price, params):
        """Returns the fields that a placement and a replace share, with the remaining `params`."""
        if params.get("reduceOnly") is False:
            del params["reduceOnly"]
        fields = {"pair": self.market(symbol)["id"]}
        # CCXT ignores the price of a market order.
        if type != "market":
            if price is None:
                raise ccxt.ArgumentsRequired(f"qcx requires price for the type {type}")
            fields["price"] = self.price_to_precision(symbol, price)
        stop_prices = {
            self.price_to_precision(symbol, params.pop(key))
            for key in TRIGGER_KEYS
            if key in params
        }
        if len(stop_prices) > 1:
            raise ccxt.InvalidOrder(f"qcx got different trigger prices: {sorted(stop_prices)}")
        if stop_prices:
            fields["stop_price"] = stop_prices.pop()
        return fields | params

    def _create_placement(self, symbol, type, side, amount=None, price=None, params=None):
        params = identify_request(params)
        fields = {"type": type, "side": side, "auto_fund": self.options["autoFund"]}
        if (cost := params.pop("cost", None)) is None:
            fields["quantity"] = self.amount_to_precision(symbol, amount)
        else:
            # The division truncates. `cost_to_precision` would truncate to the price's tick.
            cost = self.number_to_string(cost)
            fields["quote_amount"] = Precise.string_div(cost, "1", MAX_DECIMAL_PLACES)
        if any(key in params for key in TRIGGER_KEYS):
            fields["type"] = f"stop_{type}"
        # Bots send their default, GTC, with market orders too.
        if (time_in_force := pop_time_in_force(params)) not in (None, "GTC"):
            names = {unified: name for name, unified in TIMES_IN_FORCE.items()}
            fields["time_in_force"] = names.get(time_in_force, time_in_force.lower())
        return fields | self._convert_terms(symbol, type, price, params)

    def _create_replacement(self, target, type, side, amount, price, params):
        params = identify_request(params)
        symbol, type = target["symbol"], type or target["type"]
        requested = {"side": side}
        if params.get("postOnly") is False and params.get("timeInForce") != "PO":
            requested["postOnly"] = False
        requested["timeInForce"] = pop_time_in_force(params)
        # A price turns a stop-market order into a stop-limit order, but nothing removes a price.
        if type != "limit":
            requested["type"] = type
        if (type, requested["timeInForce"]) == ("market", "GTC"):
            del requested["timeInForce"]
        for key, value in requested.items():
            if value not in (None, target[key]):
                raise ccxt.InvalidOrder(f"qcx cannot edit {key} from {target[key]} to {value}")
        price = target["info"]["price"] if price is None else price
        fields = {"quantity": self.amount_to_precision(symbol, amount)}
        return fields | self._convert_terms(symbol, type, price, params)
