"""Checks the codec and the verifier against the vectors that the Rust implementation passes."""

import json
from dataclasses import replace

import pytest
from local_cluster import REPOSITORY

import qcx
from qcx import wire
from qcx.codec import U16, decode, encode
from qcx.crypto import Domain, encode_statement, is_valid_signature
from qcx.text import from_text, to_text

VECTORS = json.loads((REPOSITORY / "crates/qcx-protocol/tests/vectors/protocol.json").read_bytes())
VENUE = qcx.Venue(from_text(VECTORS["genesis"], wire.Genesis))
RECEIPT_TEXT = VECTORS["valid_receipts"]["after_committee_change"]
DOMAINS = {
    "Request": Domain.REQUEST,
    "ApprovalStatement": Domain.APPROVAL,
    "LoginStatement": Domain.LOGIN,
    "Header": Domain.HEADER,
    "ReadAnswer": Domain.READ_ANSWER,
    "CommitteeChange": Domain.COMMITTEE_CHANGE,
}
EXPECTED_ERRORS = {
    "added_time": "Merkle path",
    "changed_time": "Merkle path",
    "unknown_version": "format_version is 2",
    "changed_account": "Merkle path",
    "changed_leaf_index": "Merkle path",
    "leaf_index_out_of_range": "leaf_index",
    "too_many_siblings": "siblings",
    "changed_header": "invalid signature",
    "two_signers": "quorum needs 3",
    "repeated_signer": "twice",
    "invalid_fourth_signature": "invalid signature",
    "missing_committee_change": "committee_changes end at 0",
    "replaced_signer": "invalid signature",
    "change_with_two_signers": "quorum needs 3",
    "change_skips_an_epoch": "committee change has epoch",
    "change_reuses_a_key": "reuses",
}


def test_cluster_id():
    assert VENUE.cluster_id.hex() == VECTORS["cluster_id"]


@pytest.mark.parametrize("name", VECTORS["encodings"])
def test_encoding(name):
    wire_type = getattr(wire, name)
    for vector in VECTORS["encodings"][name]:
        data = bytes.fromhex(vector["bytes"])
        assert encode(from_text(vector["value"], wire_type), wire_type) == data
        assert to_text(decode(data, wire_type)) == vector["value"]
        with pytest.raises(ValueError, match="trailing"):
            decode(data + b"\0", wire_type)
        for length in range(len(data)):
            with pytest.raises(ValueError, match="truncated"):
                decode(data[:length], wire_type)


@pytest.mark.parametrize(
    ("data", "wire_type"),
    [
        ("8000", U16),
        ("808004", U16),
        ("ffffffffff", U16),
        ("02", bool),
        ("04", wire.OperatorId),
        ("02", wire.Side),
        ("01ff", str),
        ("0100", wire.Digest),
        ("00ffffffff0f", wire.MerkleProof),
    ],
)
def test_malformed_encoding_is_rejected(data, wire_type):
    with pytest.raises(ValueError):
        decode(bytes.fromhex(data), wire_type)


@pytest.mark.parametrize("name", VECTORS["signatures"])
def test_signature(name):
    vector = VECTORS["signatures"][name]
    key = qcx.SigningKey(bytes.fromhex(vector["secret_seed"]))
    statement = from_text(vector["statement"], getattr(wire, name))
    message = encode_statement(DOMAINS[name], VENUE.cluster_id, statement)
    assert is_valid_signature(key.public_key, message, bytes.fromhex(vector["signature"]))


def test_signature_rule_is_zip_215():
    field_prime, group_order = 2**255 - 19, 2**252 + 27742317777372353535851937790883648493
    # Points of small order, in canonical and non-canonical encodings.
    y_values = [0, 1, field_prime - 1, field_prime, field_prime + 1]
    points = [(y | sign << 255).to_bytes(32, "little") for y in y_values for sign in (0, 1)]
    for key in points:
        for commitment in points:
            assert is_valid_signature(key, b"qcx", commitment + bytes(32))
            unreduced_scalar = group_order.to_bytes(32, "little")
            assert not is_valid_signature(key, b"qcx", commitment + unreduced_scalar)
    off_curve = (2).to_bytes(32, "little")
    assert not is_valid_signature(off_curve, b"qcx", points[0] + bytes(32))
    assert not is_valid_signature(points[0], b"qcx", off_curve + bytes(32))


@pytest.mark.parametrize("name", VECTORS["valid_receipts"])
def test_valid_receipt(name):
    text = VECTORS["valid_receipts"][name]
    receipt = from_text(text, wire.Receipt)
    assert (qcx.verify_receipt(VENUE, receipt), to_text(receipt)) == (receipt.update, text)


@pytest.mark.parametrize("name", VECTORS["invalid_receipts"])
def test_invalid_receipt(name):
    receipt = from_text(VECTORS["invalid_receipts"][name], wire.Receipt)
    with pytest.raises(qcx.VerificationError, match=EXPECTED_ERRORS[name]):
        qcx.verify_receipt(VENUE, receipt)


def test_variants_of_a_later_release_survive_the_binary_encoding():
    text = VECTORS["valid_receipts"]["variants_of_a_later_release"]
    receipt = decode(encode(from_text(text, wire.Receipt)), wire.Receipt)
    assert to_text(receipt) == text
    assert receipt.update.records[0] == wire.RecordUnrecognized(100, bytes([1, 2, 3]))
    assert receipt.update.records[2].outcome.value == "unrecognized_200"
    assert wire.RejectReason("unrecognized_1") is wire.RejectReason.MARKET_HALTED


def test_known_record_cannot_be_presented_as_unrecognized():
    with pytest.raises(qcx.VerificationError, match="has index 5, expected at least 7"):
        qcx.verify_receipt(VENUE, from_text(VECTORS["malformed_receipt"], wire.Receipt))


def test_receipt_of_another_venue_is_rejected():
    venue = qcx.Venue(replace(VENUE.genesis, name="other"))
    with pytest.raises(qcx.VerificationError, match="invalid signature"):
        qcx.verify_receipt(venue, from_text(RECEIPT_TEXT, wire.Receipt))


def test_every_byte_of_a_receipt_is_authenticated():
    data = encode(from_text(RECEIPT_TEXT, wire.Receipt))
    for index in range(len(data)):
        changed = data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :]
        with pytest.raises((ValueError, qcx.VerificationError)):
            qcx.verify_receipt(VENUE, decode(changed, wire.Receipt))


def test_receipt_file_with_bom_and_crlf(tmp_path):
    path = tmp_path / "receipt.json"
    path.write_text(json.dumps(RECEIPT_TEXT, indent=1), encoding="utf-8-sig", newline="\r\n")
    assert to_text(qcx.load_receipt(path)) == RECEIPT_TEXT


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        ("", "Expecting value"),
        ("[]", "expected dict, found list"),
        ("{}", "missing field 'format_version'"),
        (json.dumps(RECEIPT_TEXT | {"amount": "1"}), "unknown field 'amount'"),
        (json.dumps(RECEIPT_TEXT | {"proof": {"leaf_index": 5.0}}), "proof: leaf_index: 5.0"),
        ("[" * 100_000, "malformed receipt"),
    ],
    ids=["empty", "list", "missing", "unknown", "float", "nested"],
)
def test_malformed_receipt_file_names_the_cause(tmp_path, content, expected):
    path = tmp_path / "receipt.json"
    path.write_text(content)
    with pytest.raises(qcx.VerificationError, match=expected):
        qcx.load_receipt(path)
