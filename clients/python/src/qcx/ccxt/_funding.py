# CCXT has no type information.
# mypy: ignore-errors
"""Funds a replace, for which the gateway has no `auto_fund`."""

import contextlib
import functools

import ccxt
from ccxt.base.precise import Precise

from ._order_fields import MAX_DECIMAL_PLACES, identify_request

STOP_MARKET_FACTOR = "1.1"


def calculate_buy_value(order, quantity):
    """Returns what a buy reserves, without its fee. `order` has the gateway's fields."""
    price = order["price"] or Precise.string_mul(order["stop_price"], STOP_MARKET_FACTOR)
    if not order["triggered_at"]:
        price = Precise.string_max(price, order["take_profit_price"] or "0")
    return Precise.string_mul(price, quantity)


def calculate_fee(value, fee_ppm):
    return Precise.string_div(Precise.string_mul(value, str(fee_ppm)), "1e6", MAX_DECIMAL_PLACES)


def calculate_added_escrow(target, fields, listing):
    """Returns the asset, the amount beyond the target's, and an upper bound of the added fee."""
    if target["side"] == "sell":
        return listing["base"], Precise.string_sub(fields["quantity"], target["open_quantity"]), "0"
    fee_ppm = max(listing["maker_fee_ppm"], listing["taker_fee_ppm"])
    value = calculate_buy_value(target | fields, fields["quantity"])
    fee = calculate_fee(value, fee_ppm)
    added_value = Precise.string_sub(value, calculate_buy_value(target, target["open_quantity"]))
    return listing["quote"], added_value, fee


class Funding:
    @functools.cached_property
    def _escrow_claims(self):
        """The shard, asset and amount that each unanswered edit will reserve."""
        return {}

    @contextlib.contextmanager
    def _open_escrow_claim(self):
        claim_id = object()
        try:
            yield claim_id
        finally:
            self._escrow_claims.pop(claim_id, None)

    def _read_amounts(self, asset, pair=None):
        """Returns the available amounts by shard, and without `pair` the amount in transit."""
        response = yield self._send_request("GET", ["balances"], {"pair": pair})
        rows = [row for row in response["balances"] if row["asset"] == asset]
        totals = {row["asset"]: row["in_transit"] for row in response.get("totals", [])}
        return {row["shard"]: row["available"] for row in rows}, totals.get(asset, "0")

    def _read_reserved_fee(self, target, listing):
        """Returns the fee that `target` reserves, which has the account's maker rate."""
        if target["side"] == "sell":
            return "0"
        fee_ppm = listing["maker_fee_ppm"]
        account = yield self._send_request("GET", ["account"], {"pair": target["pair"]})
        for tier in (shard["fee_tier"] for shard in account["shards"] if shard["fee_tier"]):
            fee_ppm = max(0, min(fee_ppm, tier["maker_fee_ppm"]) - tier["maker_rebate_ppm"])
        return calculate_fee(calculate_buy_value(target, target["open_quantity"]), fee_ppm)

    def _fund_replacement(self, target, fields, claim_id):
        """Moves what the replace lacks, starting with the largest available balance."""
        if target["open_quantity"] == "0":
            return
        listing = yield from self._read_listing(target["pair"])
        shard = listing["shard"]
        asset, added_amount, fee = calculate_added_escrow(target, fields, listing)
        shortfall = Precise.string_add(added_amount, fee)
        # Concurrent edits read the same balance, so each leaves the earlier ones their part.
        claims = [claim[2] for claim in self._escrow_claims.values() if claim[:2] == (shard, asset)]
        if Precise.string_gt(added_amount, "0"):
            self._escrow_claims[claim_id] = (shard, asset, shortfall)
        if Precise.string_gt(shortfall, "0"):
            amounts, _ = yield from self._read_amounts(asset, target["pair"])
            unclaimed = functools.reduce(Precise.string_sub, claims, amounts.get(shard, "0"))
            shortfall = Precise.string_sub(shortfall, Precise.string_max(unclaimed, "0"))
        if Precise.string_le(shortfall, "0"):
            return
        # An edit that the target's own escrow covers must not depend on another shard.
        if Precise.string_le(shortfall, fee) and Precise.string_le(
            shortfall, (yield from self._read_reserved_fee(target, listing))
        ):
            return
        try:
            amounts, in_transit = yield from self._read_amounts(asset)
            total = functools.reduce(Precise.string_add, amounts.values(), "0")
            if Precise.string_lt(Precise.string_add(total, in_transit), added_amount):
                return
            if Precise.string_lt(total, added_amount):
                # An interrupted attempt may have moved it. A rejection would use the edit's ID.
                raise ccxt.ExchangeNotAvailable(
                    f"qcx edit_order needs {in_transit} {asset} that is in transit; repeat the call"
                )
            for source in sorted(amounts.keys() - {shard}, key=lambda key: -float(amounts[key])):
                amount = Precise.string_min(shortfall, amounts[source])
                if Precise.string_le(amount, "0"):
                    break
                transfer = {"source_shard": source, "destination_shard": shard}
                transfer |= {"asset": asset, "amount": amount}
                yield self._send_request("POST", ["transfers"], identify_request(transfer))
                shortfall = Precise.string_sub(shortfall, amount)
        except (ccxt.PermissionDenied, ccxt.InsufficientFunds):
            # The key cannot move funds, or another order has spent them. The venue decides.
            return
