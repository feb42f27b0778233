# CCXT has no type information.
# mypy: ignore-errors
"""Converts the gateway's JSON to CCXT's unified structures."""

import ccxt
from ccxt.base.precise import Precise

PARTS_PER_MILLION = 1_000_000
ORDER_STATUSES = {
    "partially_filled": "open",
    "filled": "closed",
    "cancelled": "canceled",
    "replaced": "canceled",
}
TIMES_IN_FORCE = {"post_only": "PO", "gtt": "GTD"}
# With these codes, the request may have executed.
UNKNOWN_OUTCOME_CODES = {"unknown", "pruned", "expired"}


class HistoryPruned(ccxt.OperationFailed):
    """The gateway lacks the history that would show whether the request has executed."""


ERRORS_BY_CODE = {
    "invalid_request": ccxt.BadRequest,
    "unauthenticated": ccxt.AuthenticationError,
    "forbidden": ccxt.PermissionDenied,
    "unknown_pair": ccxt.BadSymbol,
    "unknown_order": ccxt.OrderNotFound,
    "client_order_id_conflict": ccxt.DuplicateOrderId,
    "pruned": HistoryPruned,
    "rejected": ccxt.InvalidOrder,
    "overloaded": ccxt.RateLimitExceeded,
    "not_executed": ccxt.ExchangeNotAvailable,
    "unavailable": ccxt.ExchangeNotAvailable,
    "unknown": ccxt.RequestTimeout,
}
ERRORS_BY_REASON = {
    "insufficient_escrow": ccxt.InsufficientFunds,
    "unknown_target": ccxt.OrderNotFound,
    "would_cross": ccxt.OrderImmediatelyFillable,
    "would_trigger": ccxt.OrderImmediatelyFillable,
    "insufficient_liquidity": ccxt.OrderNotFillable,
    "account_frozen": ccxt.AccountSuspended,
    "market_halted": ccxt.MarketClosed,
    "cancel_only": ccxt.MarketClosed,
    "pair_delisted": ccxt.MarketClosed,
}


def convert_error(error):
    default = ERRORS_BY_CODE.get(error["code"], ccxt.ExchangeError)
    return ERRORS_BY_REASON.get(error.get("reason"), default)(f"qcx {ccxt.Exchange.json(error)}")


class Parsers:
    def parse_market(self, row):
        return self.safe_market_structure(
            {
                "id": row["pair"],
                "symbol": f"{row['base']}/{row['quote']}",
                "base": row["base"],
                "quote": row["quote"],
                "baseId": row["base"],
                "quoteId": row["quote"],
                "type": "spot",
                "spot": True,
                **dict.fromkeys(["margin", "swap", "future", "option", "contract"], False),
                "active": row["status"] == "open",
                "maker": row["maker_fee_ppm"] / PARTS_PER_MILLION,
                "taker": row["taker_fee_ppm"] / PARTS_PER_MILLION,
                "feeSide": "quote",
                "precision": {"amount": float(row["lot_size"]), "price": float(row["tick_size"])},
                "limits": {
                    "amount": {"min": float(row["lot_size"]), "max": None},
                    "price": {"min": float(row["tick_size"]), "max": None},
                    "cost": {"min": float(row["min_notional"]), "max": None},
                    "leverage": {"min": None, "max": None},
                },
                "info": row,
            }
        )

    def parse_ticker(self, row, market=None):
        market = self.safe_market(row["pair"])
        (bid, bid_volume), (ask, ask_volume) = (
            row[side] or (None, None) for side in ("bid", "ask")
        )
        return self.safe_ticker(
            {
                "symbol": market["symbol"],
                "bid": bid,
                "bidVolume": bid_volume,
                "ask": ask,
                "askVolume": ask_volume,
                **{key: row[key] for key in ("open", "high", "low", "last")},
                "baseVolume": row["volume"],
                "quoteVolume": row["quote_volume"],
                "timestamp": None,
                "datetime": None,
                "info": row,
            },
            market,
        )

    def parse_book(self, row, symbol):
        book = self.parse_order_book(row, symbol, self.parse8601(row.get("time")))
        return book | {"nonce": row["sequence"]}

    def parse_ohlcv(self, row, market=None):
        values = (float(row[key]) for key in ("open", "high", "low", "close", "volume"))
        return [self.parse8601(row["time"]), *values]

    def parse_trade(self, row, market=None):
        """Accepts a public trade or a fill."""
        market = self.safe_market(row.get("pair"), market)
        timestamp = self.parse8601(row["time"])
        net_fee = Precise.string_sub(row.get("fee"), row.get("rebate"))
        return self.safe_trade(
            {
                "id": row["trade_id"],
                "order": row.get("order_id"),
                "symbol": market["symbol"],
                "timestamp": timestamp,
                "datetime": self.iso8601(timestamp),
                "type": None,
                "side": row.get("side") or row["taker_side"],
                "takerOrMaker": row.get("liquidity"),
                "price": row["price"],
                "amount": row["quantity"],
                "fee": net_fee and {"cost": net_fee, "currency": market["quote"]},
                "info": row,
            },
            market,
        )

    def parse_order(self, row, market=None):
        market = self.safe_market(row["pair"])
        timestamp = self.parse8601(row["created_at"])
        time_in_force = row["time_in_force"]
        net_fee = Precise.string_sub(row["fees"], row["rebates"])
        return self.safe_order(
            {
                "id": row["order_id"],
                "clientOrderId": row["client_order_id"],
                "symbol": market["symbol"],
                "timestamp": timestamp,
                "datetime": self.iso8601(timestamp),
                "lastUpdateTimestamp": self.parse8601(row["updated_at"]),
                "type": row["type"].removeprefix("stop_"),
                "side": row["side"],
                "timeInForce": TIMES_IN_FORCE.get(time_in_force, time_in_force.upper()),
                "postOnly": time_in_force == "post_only",
                "price": row["price"],
                "triggerPrice": self.safe_number(row, "stop_price"),
                "takeProfitPrice": self.safe_number(row, "take_profit_price"),
                "amount": row["quantity"],
                "filled": row["filled_quantity"],
                "remaining": Precise.string_sub(row["quantity"], row["filled_quantity"]),
                "cost": row["filled_value"],
                "status": ORDER_STATUSES.get(row["status"], row["status"]),
                "fee": {"cost": float(net_fee), "currency": market["quote"]},
                "info": row,
            },
            market,
        )

    def parse_balance(self, response):
        # With a `pair`, the answer has one shard and no totals.
        totals = {
            row["asset"]: {
                "free": row["available"],
                "total": row.get("total") or Precise.string_add(row["available"], row["reserved"]),
            }
            for row in response.get("totals", response.get("balances"))
        }
        return self.safe_balance(totals | {"info": response})
