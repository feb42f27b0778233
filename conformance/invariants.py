"""The promises that hold at every interface. Each check yields one message per violation."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from decimal import Decimal

from record import Attempt, Status
from run import InterfaceRecord
from venue import MAKER_REBATE_PPM, REQUEST_TIMEOUT_S, TAKER_FEE_PPM

# The tolerated difference between consensus time and this machine's clock.
CLOCK_TOLERANCE_S = 1
EXPIRY_TOLERANCE_S = 0.05


def group_attempts(record: InterfaceRecord) -> dict[int, list[Attempt]]:
    """Returns the attempts of each event in the order of sending."""
    groups = defaultdict(list)
    for attempt in record.attempts:
        if attempt.request.kind != "read":
            groups[attempt.request.number].append(attempt)
    return groups


def is_denial(attempt: Attempt) -> bool:
    status = attempt.answer.status
    is_shared = bool(attempt.request.shared_id)
    return status == Status.NOT_EXECUTED or (is_shared and status == Status.CONFLICT)


def check_documented_answers(record: InterfaceRecord) -> Iterator[str]:
    yield from record.protocol_errors
    for attempt in record.attempts:
        request = attempt.request
        is_cancellation = request.is_pipelined and request.kind == "cancel"
        has_no_target = is_cancellation and not record.history.executions[request.target]
        if attempt.answer.status == Status.ERROR and not has_no_target:
            yield f"a valid request got an error: {attempt}"


def check_finality(record: InterfaceRecord) -> Iterator[str]:
    """Every outcome, also that of a repetition, equals the first execution in the history."""
    for number, attempts in group_attempts(record).items():
        executions = record.history.executions[number]
        expected = executions[0].values if executions else {}
        for attempt in attempts:
            answer = attempt.answer
            if answer.status == Status.FINAL and not answer.values.items() <= expected.items():
                yield f"the history has {expected}: {attempt}"


def check_at_most_once(record: InterfaceRecord) -> Iterator[str]:
    """An ID executes at most once, and belongs to its first request."""
    for unrequested in record.history.unrequested_records:
        yield f"no request explains {unrequested}"
    for number, attempts in group_attempts(record).items():
        if (execution_count := len(record.history.executions[number])) > 1:
            yield f"executed {execution_count} times: {attempts[0]}"
        for attempt in attempts:
            if attempt.request.shared_id:
                continue
            is_original = attempt.request == attempts[0].request
            if attempt.answer.status == (Status.CONFLICT if is_original else Status.FINAL):
                yield f"the ID belongs to {attempts[0].request}: {attempt}"


def check_shared_ids(record: InterfaceRecord) -> Iterator[str]:
    """An order's ID is unique in its shard, and a withdrawal's in the venue.

    A conflict needs a use of the ID in the other shard. It also counts as a denial.
    """
    groups = defaultdict(list)
    for attempt in record.attempts:
        if attempt.request.shared_id:
            groups[attempt.request.shared_id].append(attempt)
    for attempts in groups.values():
        requests = {attempt.request for attempt in attempts}
        executed = {request for request in requests if record.history.executions[request.number]}
        is_withdrawal = attempts[0].request.kind == "withdraw"
        if is_withdrawal and len(executed) > 1:
            yield f"one withdrawal ID executed in both shards: {attempts}"
        conflicts = {item.request for item in attempts if item.answer.status == Status.CONFLICT}
        # A withdrawal reserves its ID before it executes.
        owners = requests - conflicts if is_withdrawal else executed
        for request in conflicts:
            if not owners - {request}:
                yield f"no other request owns the ID of {request}: {attempts}"


def check_no_false_denial(record: InterfaceRecord) -> Iterator[str]:
    """After a denial, only a later attempt can execute the request."""
    for number, attempts in group_attempts(record).items():
        if not (executions := record.history.executions[number]):
            continue
        candidates: list[Attempt] = []
        has_outcome = False
        for attempt in attempts:
            if attempt.request != attempts[0].request:
                continue
            has_outcome |= attempt.answer.status == Status.FINAL
            if is_denial(attempt):
                candidates.clear()
                if has_outcome:
                    yield f"denied after its outcome was reported: {attempt}"
            elif attempt.answer.status != Status.UNAVAILABLE:
                candidates.append(attempt)
        if not candidates or executions[0].time < candidates[0].sent_at - CLOCK_TOLERANCE_S:
            yield f"denied, but the history has {executions[0]}: {attempts}"


def compute_deadline(record: InterfaceRecord, attempt: Attempt) -> float:
    """Returns the latest time at which `attempt` may execute."""
    if attempt.answer.status != Status.DISCONNECTED:
        return attempt.answered_at
    # A request in the socket of a paused gateway has no timeout yet.
    resume_times = [end for start, end in record.gateway_pauses if start < attempt.answered_at]
    return max([attempt.answered_at, *resume_times]) + REQUEST_TIMEOUT_S + CLOCK_TOLERANCE_S


def check_call_order(record: InterfaceRecord) -> Iterator[str]:
    """The attempts of one connection that execute do so in the order of sending."""
    executed = []
    for number, attempts in group_attempts(record).items():
        sent = (item for item in attempts if item.answer.status != Status.UNAVAILABLE)
        attempt = next((item for item in sent if not is_denial(item)), None)
        if attempt and attempt.answer.status == Status.FINAL and attempt.answer.connection_id:
            executed += [(attempt, item) for item in record.history.executions[number]]
    last_sequences: Counter[tuple[int | None, int]] = Counter()
    for attempt, execution in sorted(executed, key=lambda item: item[0].sent_at):
        key = (attempt.answer.connection_id, attempt.request.shard)
        if execution.values["sequence"] < last_sequences[key]:
            yield f"executed before the earlier call with sequence {last_sequences[key]}: {attempt}"
        last_sequences[key] = execution.values["sequence"]


def check_expiry(record: InterfaceRecord) -> Iterator[str]:
    """A request does not execute after the interface has reported its last attempt's timeout."""
    for number, attempts in group_attempts(record).items():
        deadline = max(compute_deadline(record, attempt) for attempt in attempts)
        for execution in record.history.executions[number]:
            if (delay_s := execution.time - deadline) > EXPIRY_TOLERANCE_S:
                yield f"executed {delay_s:.1f} s after {attempts[-1]}"


def check_reads(record: InterfaceRecord) -> Iterator[str]:
    """A read returns a committed version that is no older than the client's earlier results."""
    observations: dict[int, list[tuple[float, int]]] = defaultdict(list)
    for attempt in record.attempts:
        request, observed = attempt.request, observations[attempt.request.shard]
        if attempt.answer.status != Status.FINAL:
            continue
        if request.kind != "read":
            for execution in record.history.executions[request.number][:1]:
                observed.append((attempt.answered_at, execution.values["sequence"]))
            continue
        min_sequence = max(
            (sequence for time, sequence in observed if time <= attempt.sent_at), default=0
        )
        versions = record.history.order_versions[request.target]
        old_count = sum(version.sequence <= min_sequence for version in versions)
        # A trigger can keep the quantity. The read then proves only the earlier version.
        allowed = {
            version.open_quantity: version.sequence
            for version in reversed(versions[max(old_count - 1, 0) :])
            if version.time <= attempt.answered_at + CLOCK_TOLERANCE_S
        }
        if (sequence := allowed.get(attempt.answer.values["open_quantity"])) is None:
            yield f"expected an open quantity in {list(allowed)}: {attempt}"
        else:
            observed.append((attempt.answered_at, sequence))


def check_streamed_fills(record: InterfaceRecord) -> Iterator[str]:
    """A REST poller, WebSocket subscriber or FIX session gets each fill once, with its time."""
    if record.streamed_fills is not None:
        actual, expected = Counter(record.streamed_fills), Counter(record.history.fills)
        yield from (f"not delivered: {fill}" for fill in expected - actual)
        yield from (f"repeated or not in the history: {fill}" for fill in actual - expected)


def check_price_band(record: InterfaceRecord) -> Iterator[str]:
    """Only an order that the band must stop has a price outside 99 to 101 and can trade."""
    for fill in record.history.fills:
        if not 99 <= Decimal(fill.price) <= 101:
            yield f"traded outside the dynamic band: {fill}"


def check_fee_tier(record: InterfaceRecord) -> Iterator[str]:
    for fill in record.history.fills:
        rate_ppm = fill.commission * 10**6 / (Decimal(fill.price) * Decimal(fill.quantity))
        if rate_ppm not in (TAKER_FEE_PPM, -MAKER_REBATE_PPM):
            yield f"the rate {rate_ppm} ppm is not that of the tier: {fill}"


def check_balances(record: InterfaceRecord) -> Iterator[str]:
    """The final escrow equals the sum of the account's certified changes."""
    actual = {
        (row["shard"], row["asset"]): Decimal(row["available"]) + Decimal(row["reserved"])
        for row in record.final_balances
    }
    if actual != record.history.balances:
        yield f"the balances are {actual}, expected {record.history.balances}"


CHECKS = [
    check_documented_answers,
    check_finality,
    check_at_most_once,
    check_shared_ids,
    check_no_false_denial,
    check_expiry,
    check_call_order,
    check_reads,
    check_streamed_fills,
    check_price_band,
    check_fee_tier,
    check_balances,
]
