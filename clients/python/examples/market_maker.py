"""Quotes both sides of a pair around a reference price, and shifts the quotes against inventory.

A dead-man switch cancels the quotes if this process dies or loses the network. To quote several
pairs from one account, give each process another --bot.
"""

import argparse
import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from datetime import timedelta
from decimal import Decimal
from functools import partial
from pathlib import Path

import qcx

DEAD_MAN_DELAY = timedelta(seconds=30)
REFRESH_INTERVAL_SECONDS = 5


class MarketMaker:
    def __init__(
        self, account: qcx.Account, market: qcx.Market, options: argparse.Namespace
    ) -> None:
        self.account = account
        self.market = market
        self.options = options
        self.position = Decimal(0)
        self.fill_count = 0
        self.order_numbers: dict[qcx.Side, int] = {}

    async def run_strategy(self) -> None:
        pair = self.market.name
        cancel_all = partial(self.account.cancel_all_orders, pair)
        set_switch = partial(self.account.set_dead_man_switch, pair)
        await self.submit_until_final(cancel_all)
        # The feed opens before the first quote, so it has every fill.
        async with self.account.open_feed(pair) as feed:
            try:
                while self.options.max_fills is None or self.fill_count < self.options.max_fills:
                    await self.submit_until_final(partial(set_switch, DEAD_MAN_DELAY))
                    await asyncio.gather(*map(self.update_quote, qcx.Side))
                    with suppress(TimeoutError):
                        await asyncio.wait_for(self.wait_for_fill(feed), REFRESH_INTERVAL_SECONDS)
            finally:
                # The switch stays armed unless the cancellation succeeded.
                if (await cancel_all()).reject_reason is None:
                    await set_switch(None)

    async def submit_until_final(
        self, submit: Callable[..., Awaitable[qcx.Execution]]
    ) -> qcx.Execution:
        """Repeats an event under one number, so that it executes exactly once."""
        number = self.account.allocate_number()
        while True:
            try:
                return await submit(number=number)
            except qcx.UnknownOutcomeError as error:
                print(error, flush=True)

    async def update_quote(self, side: qcx.Side) -> None:
        pair, options = self.market.name, self.options
        direction = 1 if side is qcx.Side.BUY else -1
        target = self.order_numbers.pop(side, None)
        if direction * self.position + options.quantity > options.max_position:
            if target is not None:
                await self.submit_until_final(partial(self.account.cancel_order, pair, target))
            return
        skew = self.position / options.max_position
        price = options.price - options.spread / 2 * (direction + skew)
        price = self.market.to_price(round(price / self.market.tick_size))
        submit = (
            partial(self.account.place_order, pair)
            if target is None
            else partial(self.account.replace_order, pair, target)
        )
        execution = await self.submit_until_final(
            partial(submit, side, options.quantity, price=price, time_in_force="post_only")
        )
        if execution.reject_reason is None:
            self.order_numbers[side] = execution.number
            print(f"quote: {side} {options.quantity} at {price}", flush=True)
        elif execution.reject_reason is qcx.RejectReason.UNKNOWN_TARGET:
            await self.update_quote(side)  # The previous quote was filled completely.
        else:
            if target is not None:
                self.order_numbers[side] = target  # A rejected replacement leaves its target open.
            print(f"rejected: {side} at {price}: {execution.reject_reason}", flush=True)

    async def wait_for_fill(self, feed: qcx.AccountFeed) -> None:
        async for update in feed:
            fills = [fill for fill in update.fills if fill.pair == self.market.name]
            for fill in fills:
                self.position += fill.quantity if fill.side is qcx.Side.BUY else -fill.quantity
                self.fill_count += 1
                description = f"{fill.side} {fill.quantity} at {fill.price}"
                print(f"fill: {description}, position {self.position}", flush=True)
            if fills:
                return


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pair")
    parser.add_argument("--account", type=int, required=True)
    parser.add_argument("--bot", type=int, help="1 to 255; default: use the account's switch")
    parser.add_argument("--price", type=Decimal, required=True, help="the reference price")
    parser.add_argument("--spread", type=Decimal, required=True, help="ask minus bid")
    parser.add_argument("--quantity", type=Decimal, required=True, help="the size of each quote")
    parser.add_argument("--max-position", type=Decimal, help="default: 5 times --quantity")
    parser.add_argument("--max-fills", type=int, help="exit after this many fills")
    parser.add_argument("--cluster", type=Path, default=Path("qcx-local"))
    parser.add_argument("--key", type=Path, help="default: CLUSTER/keys/account-N.key")
    options = parser.parse_args()
    options.max_position = options.max_position or 5 * options.quantity
    key_path = options.key or options.cluster / f"keys/account-{options.account}.key"
    async with qcx.Client.from_directory(options.cluster) as client:
        account = client.open_account(options.account, qcx.SigningKey.from_file(key_path))
        if options.bot is not None:
            account = account.with_bot(options.bot)
        await MarketMaker(account, await client.get_market(options.pair), options).run_strategy()


if __name__ == "__main__":
    with suppress(KeyboardInterrupt):
        asyncio.run(main())
