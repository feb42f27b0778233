"""What the client accepts from nodes that lie, refuse or change their committee."""

import asyncio
import time
from dataclasses import replace

import pytest
from mock_cluster import MockCluster, MockNode

import qcx
from qcx import wire
from qcx._certifier import Certifier
from qcx.receipts import CommitteeHistory

PAIR = "BTC-USD"
EVENT = wire.Event(7, wire.ActionCancelAll(0))
RECORD = wire.RecordExecuted(1, EVENT, wire.OutcomeCancelledAll(0))
FORGED_RECORD = replace(RECORD, outcome=wire.OutcomeCancelledAll(99))
DEPTH = wire.QueryResultDepth(wire.Depth(0, (), ()))
FORGED_DEPTH = wire.QueryResultDepth(wire.Depth(0, (wire.DepthLevel(1, 1),), ()))


@pytest.fixture
async def cluster(tmp_path):
    cluster = MockCluster(tmp_path)
    for node in cluster.nodes:
        await node.start_server()
    yield cluster
    for server in cluster.servers:
        server.close()


@pytest.fixture
async def client(cluster):
    async with qcx.Client(cluster.venue, cluster.get_topology(), timeout=60) as client:
        yield client


async def connect_account(cluster, client):
    """Returns an account that is logged in to all four nodes."""
    key = qcx.SigningKey(bytes(32))
    client._session.get_group(0).add_key(key)
    for node in cluster.nodes:
        await node.is_logged_in.wait()
    return client.open_account(1, key)


@pytest.fixture
async def submission(cluster, client):
    """A task that waits for the outcome of `EVENT`, which the client has sent."""
    account = await connect_account(cluster, client)
    task = asyncio.create_task(account.cancel_all_orders(PAIR, number=EVENT.number))
    await cluster.nodes[3].submissions.get()
    return task


def certify_record(cluster, record):
    for node in cluster.nodes[1:]:
        node.send_record(record)


async def assert_disconnects_without_result(cluster, task):
    while not task.done() and not any(node.is_disconnected.is_set() for node in cluster.nodes):
        await asyncio.sleep(0.01)
    assert task.cancel()


def build_answer(read, result):
    return wire.ReadAnswer(0, read, 1, read.min_time, 1, wire.ReadResultOk(result))


async def test_two_signatures_are_not_a_receipt_even_if_repeated(cluster, submission):
    for node in cluster.nodes[1:3] * 2:
        node.send_record(FORGED_RECORD)
    certify_record(cluster, RECORD)
    assert (await submission).outcome == RECORD.outcome


async def test_signature_of_another_key_does_not_count(cluster, submission):
    cluster.nodes[0].signing_key = cluster.nodes[1].signing_key
    for node in cluster.nodes[:3]:
        node.send_record(FORGED_RECORD)
    await cluster.nodes[0].is_disconnected.wait()
    certify_record(cluster, RECORD)
    assert (await submission).outcome == RECORD.outcome


async def test_forged_leaf_under_a_certified_header_is_ignored(cluster, submission):
    cluster.nodes[0].send_record(RECORD, forged_record=FORGED_RECORD)
    for node in cluster.nodes[1:3]:
        node.send_record(RECORD)
    assert (await submission).outcome == RECORD.outcome


async def test_market_update_needs_three_signatures_and_a_merkle_path(cluster, client):
    change = wire.BookChange(wire.BookChangeKind.TRADED, 0, 1, wire.Side.BUY, 100, 1)
    update = wire.MarketUpdate(0, 1, (change,))
    forged_update = replace(update, changes=(replace(change, price=99),))
    await connect_account(cluster, client)
    for node in cluster.nodes:
        node.answer_read = lambda read: build_answer(read, DEPTH)
    async with client.open_market_feed(PAIR) as feed:
        for node in cluster.nodes[1:3]:
            node.send_record(forged_update)
        cluster.nodes[1].send_record(update, forged_record=forged_update)
        certify_record(cluster, update)
        assert [trade.price for trade in (await anext(feed)).trades] == [100]


async def test_certificate_of_another_group_is_rejected(cluster, submission):
    for node in cluster.nodes[1:]:
        node.send_record(FORGED_RECORD, group=1)
    await assert_disconnects_without_result(cluster, submission)


async def test_header_flood_displaces_only_its_senders_votes(cluster, submission, monkeypatch):
    monkeypatch.setattr("qcx._certifier._MAX_HEADER_COUNT", 4)
    for node in cluster.nodes[1:3]:
        node.send_record(RECORD)
    for sequence in range(1, 10):
        cluster.nodes[0].send_record(replace(FORGED_RECORD, sequence=sequence))
    cluster.nodes[0].send_message(wire.NodeMessageError("end of the flood"))
    await cluster.nodes[0].is_disconnected.wait()
    cluster.nodes[3].send_record(RECORD)
    assert (await submission).outcome == RECORD.outcome


@pytest.mark.parametrize("data", [b"\xff\xff\xff\xff", b"\x01\x00\x00\x00\x63", bytes(4)])
async def test_malformed_frame_closes_only_its_connection(cluster, submission, data):
    cluster.nodes[0].writer.write(data)
    await cluster.nodes[0].is_disconnected.wait()
    certify_record(cluster, RECORD)
    assert (await submission).outcome == RECORD.outcome


async def test_records_of_other_requests_and_number_spaces_are_ignored(cluster, submission):
    certify_record(cluster, wire.RecordSkipped(bytes(32), EVENT, wire.SkipCause.UNAUTHORIZED))
    deposit = replace(EVENT, action=wire.ActionDeposit(0, 1))
    certify_record(cluster, wire.RecordExecuted(1, deposit, wire.OutcomeApplied()))
    certify_record(cluster, RECORD)
    assert (await submission).outcome == RECORD.outcome


async def test_refused_request_is_signed_again_and_then_unauthorized_means_unknown(
    cluster, submission
):
    first_request, digest = await cluster.nodes[0].submissions.get()
    for node in cluster.nodes[:3]:
        node.send_message(wire.NodeMessageRefused(digest, wire.RefusalCause.OVERLOADED))
    second_request, digest = await cluster.nodes[0].submissions.get()
    assert second_request.events == (EVENT,)
    assert second_request.expires_at != first_request.expires_at
    certify_record(cluster, wire.RecordSkipped(digest, EVENT, wire.SkipCause.UNAUTHORIZED))
    with pytest.raises(qcx.UnknownOutcomeError, match="may not trade"):
        await submission


async def test_closing_the_client_reports_unknown(client, submission):
    await client.close()
    with pytest.raises(qcx.UnknownOutcomeError, match="closed"):
        await submission
    with pytest.raises(qcx.QcxError, match="closed"):
        await client.get_depth(PAIR)


async def test_unused_number_below_the_floor(cluster, submission):
    status = wire.QueryResultOrderStatus(wire.OrderStatusBelowFloor())
    for node in cluster.nodes:
        node.answer_read = lambda read: build_answer(read, status)
    certify_record(cluster, wire.RecordSkipped(bytes(32), EVENT, wire.SkipCause.DUPLICATE))
    with pytest.raises(qcx.NumberBelowFloorError):
        await submission


@pytest.mark.parametrize("skew_seconds", [-86_400, 86_400])
async def test_one_wrong_clock_does_not_move_shard_time(cluster, client, skew_seconds):
    cluster.nodes[0].clock_skew_ns = skew_seconds * 10**9
    account = await connect_account(cluster, client)
    task = asyncio.create_task(account.cancel_all_orders(PAIR))
    request, _ = await cluster.nodes[0].submissions.get()
    task.cancel()
    assert abs(request.expires_at - time.time_ns()) < 3600 * 10**9


async def test_read_needs_two_identical_answers_to_the_read_that_was_sent(cluster, client):
    await connect_account(cluster, client)
    reads = []

    def answer_another_read_first(read):
        reads.append(read)
        if read == reads[0]:
            return build_answer(replace(read, min_time=0), FORGED_DEPTH)
        return build_answer(read, DEPTH)

    cluster.nodes[0].answer_read = lambda read: build_answer(read, FORGED_DEPTH)
    cluster.nodes[1].answer_read = cluster.nodes[2].answer_read = answer_another_read_first
    assert await client.get_depth(PAIR) == qcx.Depth((), ())


async def test_read_answer_signed_by_another_key_does_not_count(cluster, client):
    await connect_account(cluster, client)
    cluster.nodes[0].signing_key = cluster.nodes[1].signing_key
    for node in cluster.nodes[:2]:
        node.answer_read = lambda read: build_answer(read, FORGED_DEPTH)
    await assert_disconnects_without_result(cluster, asyncio.create_task(client.get_depth(PAIR)))


async def test_lookup_reply_without_a_quorum_is_rejected(cluster, submission):
    for node in cluster.nodes:
        node.lookup_batches = (node.build_batch(FORGED_RECORD),)
    certify_record(cluster, wire.RecordSkipped(bytes(32), EVENT, wire.SkipCause.DUPLICATE))
    await assert_disconnects_without_result(cluster, submission)


async def test_request_names_its_predecessor_in_flight(cluster, client, submission):
    account = await connect_account(cluster, client)
    successor = asyncio.create_task(account.cancel_all_orders(PAIR))
    request, _ = await cluster.nodes[3].submissions.get()
    successor.cancel()
    submission.cancel()
    assert request.after == EVENT.number


async def test_node_with_another_tls_key_receives_nothing(cluster):
    impostor = cluster.nodes[0] = MockNode(cluster, 0)
    await impostor.start_server()
    async with qcx.Client(cluster.venue, cluster.get_topology()) as client:
        group = client._session.get_group(0)
        while "operator 0: VerificationError: the certificate" not in group.describe_connections():
            await asyncio.sleep(0.01)
    assert impostor.frame_count == 0


@pytest.mark.parametrize("is_announced", [True, False])
async def test_committee_change_with_an_event_in_flight(cluster, client, submission, is_announced):
    retired = cluster.nodes[3]
    retired.send_record(RECORD)
    await cluster.replace_operator(3)
    client.set_topology(cluster.get_topology())
    if is_announced:
        cluster.nodes[0].send_message(wire.NodeMessageCommitteeChanged(cluster.changes))
    else:
        cluster.nodes[0].send_record(RECORD, epoch=1)
    await retired.is_disconnected.wait()
    await cluster.nodes[3].is_logged_in.wait()
    certify_record(cluster, RECORD)
    receipt = (await submission).receipt
    assert receipt.committee_changes == cluster.changes
    assert [entry.operator for entry in receipt.certificate.signatures] == [1, 2, 3]
    assert qcx.verify_receipt(cluster.venue, receipt).records == (RECORD,)


def build_certified_batch(nodes, record):
    batches = [node.build_batch(record) for node in nodes[:3]]
    signatures = tuple(batch.header.signatures[0] for batch in batches)
    return replace(batches[0], header=replace(batches[0].header, signatures=signatures))


async def test_header_of_a_retired_committee_needs_two_operators(cluster):
    genuine = build_certified_batch(cluster.nodes, RECORD)
    forged = build_certified_batch(cluster.nodes, FORGED_RECORD)
    committees = CommitteeHistory(cluster.venue)
    for seat in (0, 1):
        await cluster.replace_operator(seat)
        committees.apply_change(cluster.changes[-1])
    certifier = Certifier(committees)
    for operator, batch in [(3, forged), (3, forged), (0, genuine)]:
        assert certifier.verify_batch(operator, batch) == []
    assert certifier.verify_batch(1, genuine)[0].update.records == (RECORD,)


@pytest.mark.parametrize("signing_epoch", [0, 1])
async def test_lookup_of_an_old_header_after_a_change(cluster, client, submission, signing_epoch):
    committees = [list(cluster.nodes), cluster.nodes]
    await cluster.replace_operator(0)
    cluster.nodes[1].send_message(wire.NodeMessageCommitteeChanged(cluster.changes))
    await committees[0][0].is_disconnected.wait()
    cluster.nodes[1].lookup_batches = (build_certified_batch(committees[signing_epoch], RECORD),)
    certify_record(cluster, wire.RecordSkipped(bytes(32), EVENT, wire.SkipCause.DUPLICATE))
    receipt = (await submission).receipt
    assert len(receipt.committee_changes) == signing_epoch
    assert qcx.verify_receipt(cluster.venue, receipt).records == (RECORD,)
