"""Measures the time from a call to its verified receipt, at fixed numbers of calls in flight.

Each worker alternately places and cancels a one-lot bid at a few ticks, so the account needs a
small deposit of the quote asset. The loop is closed: latencies exclude queueing in the caller.
"""

import argparse
import asyncio
import statistics
import time
from pathlib import Path

import qcx


async def run_worker(account: qcx.Account, market: qcx.Market, deadline: float) -> list[float]:
    latencies: list[float] = []
    while (start_time := time.perf_counter()) < deadline:
        price = market.to_price(1 + len(latencies) % 100)
        order = await account.place_order(market.name, "buy", market.lot_size, price=price)
        placed_time = time.perf_counter()
        cancellation = await account.cancel_order(market.name, order.number)
        latencies += [placed_time - start_time, time.perf_counter() - placed_time]
        if not order.open_quantity == cancellation.cancelled_quantity == market.lot_size:
            raise SystemExit(f"unexpected outcomes: {order}, {cancellation}")
    return latencies


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=Path, default=Path("qcx-local"))
    parser.add_argument("--account", type=int, required=True)
    parser.add_argument("--pair", default="BTC-USD")
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--in-flight", type=int, nargs="+", default=[1, 16, 1024])
    options = parser.parse_args()
    key = qcx.SigningKey.from_file(options.cluster / f"keys/account-{options.account}.key")
    async with qcx.Client.from_directory(options.cluster) as client:
        account = client.open_account(options.account, key)
        market = await client.get_market(options.pair)
        await account.get_balances(market.name)  # Connects before the measurement.
        print("in flight  events/s  p50 ms  p99 ms  CPU us/event")
        for worker_count in options.in_flight:
            start_time, start_cpu_time = time.perf_counter(), time.process_time()
            deadline = start_time + options.seconds
            workers = [run_worker(account, market, deadline) for _ in range(worker_count)]
            latencies = [value for values in await asyncio.gather(*workers) for value in values]
            rate = len(latencies) / (time.perf_counter() - start_time)
            cpu_time = (time.process_time() - start_cpu_time) / len(latencies)
            percentiles = statistics.quantiles(latencies, n=100, method="inclusive")
            print(
                f"{worker_count:9} {rate:9.0f} {1e3 * percentiles[49]:7.1f} "
                f"{1e3 * percentiles[98]:7.1f} {1e6 * cpu_time:13.0f}"
            )


if __name__ == "__main__":
    asyncio.run(main())
