"""Writes protocol.json from qcx-protocol/schema.txt. Needs `pip install blake3 pynacl`."""

import copy
import functools
import hashlib
import json
import operator
import random
import re
from pathlib import Path

import nacl.bindings
from blake3 import blake3
from nacl.signing import SigningKey

DIRECTORY = Path(__file__).resolve().parent
DOMAINS = [
    "Request",
    "ApprovalStatement",
    "LoginStatement",
    "Header",
    "ReadAnswer",
    "CommitteeChange",
]
HEX_SIZES = {"Digest": 32, "PublicKey": 32, "Signature": 64, "SealingKey+": 192}
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
FIELD_PRIME = 2**255 - 19
# For each open enum's variant list, by its identity.
FIRST_PREFIXED_INDEXES = {}
rng = random.Random(1)


def parse_schema():
    """Maps names to types. A type is a name or expression, a field dict or a variant list."""
    text = (DIRECTORY.parents[1] / "schema.txt").read_text()
    schema = {}
    for kind, name, body in re.findall(r"^(\w+) (\w+)(.*?)(?=^\w|\Z)", text, re.M | re.S):
        if kind == "enum":
            variants = re.findall(r"\| (\w+)(?:\((\S+)\)| \{(.*?)\})?", body, re.S)
            schema[name] = [(tag, inner or parse_fields(fields)) for tag, inner, fields in variants]
            if "| ..." in body:
                FIRST_PREFIXED_INDEXES[id(schema[name])] = body.split("| ...")[0].count("| ")
        else:
            schema[name] = parse_fields(body) if kind == "struct" else body.strip(" =\n")
    return schema


def parse_fields(text):
    return dict(re.findall(r"(\w+): ([^\s,]+)", text))


SCHEMA = parse_schema()


def list_tuple_types(expression):
    first, second = expression[1:-1].split(";")
    return [first] * int(second) if second.isdigit() else [first, second]


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_value(kind, value):
    if kind is SCHEMA["Operator"]:
        keys = bytes.fromhex(value["tls_key"] + value.get("sealing_key", ""))
        fields = {"name": "string", "signing_key": "PublicKey", "tls_key": "bytes"}
        return encode_value(fields, value | {"tls_key": keys})
    if isinstance(kind, dict):
        return b"".join(encode_value(field, value[name]) for name, field in kind.items())
    if isinstance(kind, list):
        tag, content = (value, {}) if isinstance(value, str) else next(iter(value.items()))
        if tag == "unrecognized":
            return encode_value({"index": "u32", "content": "bytes"}, content)
        if tag.startswith("unrecognized_"):
            return encode_varint(int(tag.removeprefix("unrecognized_")))
        index, data = list(dict(kind)).index(tag), encode_value(dict(kind)[tag], content)
        has_length = dict(kind)[tag] and index >= FIRST_PREFIXED_INDEXES.get(id(kind), len(kind))
        return encode_varint(index) + (encode_value("bytes", data) if has_length else data)
    if kind in SCHEMA:
        return encode_value(SCHEMA[kind], value)
    if kind.endswith("?"):
        return b"\0" if value is None else b"\1" + encode_value(kind[:-1], value)
    if ";" in kind:
        return b"".join(map(encode_value, list_tuple_types(kind), value))
    if kind.startswith("["):
        return encode_varint(len(value)) + b"".join(
            encode_value(kind[1:-1], item) for item in value
        )
    if kind in HEX_SIZES:
        return encode_value("bytes", bytes.fromhex(value))
    if kind in ("string", "bytes"):
        return encode_value("[u8]", value.encode() if kind == "string" else value)
    if kind == "RulesNumber":
        return encode_varint(int(value[1:]) - 1)
    if kind == "Amount":
        integer, _, fraction = value.partition(".")
        return encode_varint(int(integer + fraction.ljust(18, "0")))
    return bytes([value]) if kind in ("u8", "bool") else encode_varint(value)


def generate_variant(tag, content):
    return {tag: generate_value(content)} if content else tag


def generate_value(kind):
    if isinstance(kind, dict):
        return {name: generate_value(field) for name, field in kind.items()}
    if isinstance(kind, list):
        # A tag inside a tag does not decode.
        wrappers = (
            "tagged",
            "bot",
            "dependent",
            "conditional",
            "extended",
            "streamed",
            "unless_tagged",
            "guarded",
        )
        variants = [entry for entry in kind if entry[0] not in wrappers]
        return generate_variant(*rng.choice(variants))
    if kind == "OperatorId":
        return rng.randrange(4)
    if kind in SCHEMA:
        return generate_value(SCHEMA[kind])
    if kind.endswith("?"):
        return generate_value(kind[:-1]) if rng.random() < 0.75 else None
    if ";" in kind:
        return [generate_value(element) for element in list_tuple_types(kind)]
    if kind.startswith("["):
        return [generate_value(kind[1:-1]) for _ in range(rng.choice([0, 1, 1, 1, 2]))]
    if kind in HEX_SIZES:
        return rng.randbytes(HEX_SIZES[kind]).hex()
    examples = {
        "bool": [False, True],
        "RulesNumber": ["v1", "v5", "v200"],
        "string": ["BTC-USD", "", "Zürich"],
        "bytes": [[0, 127, 255]],
        "Amount": ["0", "42.5", "0.000000000000000001", "340282366920938463463.374607431768211455"],
    }
    if kind in examples:
        return rng.choice(examples[kind])
    # Many JSON parsers hold at most 64 bits. `Amount` covers the rest of the range of `u128`.
    return rng.getrandbits(rng.choice([7, 8, min(64, int(kind[1:]))]))


def compute_hash(label, data):
    return blake3(data, key=label.encode().ljust(32, b"\0")).digest()


def derive_key(name):
    return SigningKey(hashlib.sha256(name.encode()).digest())


def derive_public_key(name):
    return bytes(derive_key(name).verify_key).hex()


def create_operator(index):
    name = f"operator-{index}"
    return {
        "name": name,
        "signing_key": derive_public_key(name),
        "tls_key": derive_public_key(f"tls-{index}"),
    }


GENESIS = generate_value("Genesis") | {
    "format_version": 1,
    "name": "vectors",
    "checkpoint_interval": 4_000_000,
    "shard_groups": [0, 0],
    "assets": ["USD", "BTC"],
    "operators": [create_operator(index) for index in range(4)],
    "custodians": {"threshold": 1, "keys": [derive_public_key("custodian")]},
    "administrators": {"threshold": 1, "keys": [derive_public_key("administrator")]},
    "markets": [
        {
            "pair": 0,
            "name": "BTC-USD",
            "shard": 1,
            "base": 1,
            "quote": 0,
            "tick_size": "0.01",
            "lot_size": "0.0001",
        }
    ],
}
CLUSTER_ID = compute_hash("qcx/1/genesis", encode_value("Genesis", GENESIS))
ORDER = {
    "pair": 0,
    "side": "buy",
    "price": 4200050,
    "quantity": 2500,
    "time_in_force": "gtc",
    "self_trade": "cancel_maker",
}
EVENT = {"number": 1000, "action": {"place": ORDER}}


def encode_request(parts):
    """Returns the bytes after the signature, for parts of ordinary events without approvals."""
    payloads = []
    for part in parts:
        payloads.append(b"".join(encode_value("Event", event) for event in part["events"]))
        if part["after"] is not None:
            payloads[-1] += encode_varint((part["events"][0]["number"] - part["after"]) % 2**64)
    header = bytes([1, len(parts) - 1, 2]) + parts[0]["expires_at"].to_bytes(8, "little")
    header += bytes.fromhex(parts[0]["key"]) + encode_varint(parts[0]["account"])
    for part, payload in zip(parts, payloads, strict=True):
        header += encode_varint(part["shard"]) + bytes([len(part["events"]) - 1])
        header += b"" if part is parts[-1] else encode_varint(len(payload))
    return header + b"".join(payloads)


def build_signed_bytes(kind, statement):
    message = statement if isinstance(statement, bytes) else encode_value(kind, statement)
    return b"\x25qcx1" + bytes([DOMAINS.index(kind) + 1]) + CLUSTER_ID + message


def sign_statement(name, kind, statement):
    return derive_key(name).sign(build_signed_bytes(kind, statement)).signature


def seal_request(parts):
    """Returns the vector of `parts`, sealed for group 0 and epoch 200 with every optional field."""
    subkeys = [compute_hash("subkey", bytes([seat])) for seat in range(4)]
    salt, block_count = bytes(range(16)), 4
    unsealed, header_size = encode_request(parts), 43 + len(encode_varint(parts[0]["account"]))

    def pad_bytes(data, multiple):
        return data + b"\x80" + bytes(-(len(data) + 1) % multiple)

    def compute_tags(digest):
        tags = (compute_hash("qcx/1/seal-tag", key + bytes(16) + digest) for key in partial_keys)
        return b"".join(tag[:16] for tag in tags)

    content = salt + bytes([len(parts) - 1]) + unsealed[header_size:]
    commitment = compute_hash("qcx/1/seal-commitment", pad_bytes(content, 64))
    partial_keys = [
        compute_hash("qcx/1/seal-partial-key", subkey + commitment)[:16] for subkey in subkeys
    ]
    request_key = bytes(
        functools.reduce(operator.xor, column) for column in zip(*partial_keys, strict=True)
    )
    keystream = b"".join(
        compute_hash(
            "qcx/1/seal-keystream", request_key + index.to_bytes(16, "little") + commitment
        )
        for index in range(block_count)
    )
    ciphertext = bytes(map(operator.xor, pad_bytes(content, len(keystream)), keystream))
    event_count = sum(len(part["events"]) for part in parts)
    signed = bytes([1 | 8 | 32 | 64, 0]) + unsealed[2:header_size] + bytes([0, event_count - 1])
    signed += b"".join(map(encode_varint, [0, 200, block_count]))
    signed += bytes([7] * 32) + (1000).to_bytes(8, "little")
    signed += compute_tags(bytes(32)) + commitment
    body = sign_statement("trader", "Request", signed) + signed + b"\0" + ciphertext
    request = body + compute_tags(compute_hash("qcx/1/seal-body", pad_bytes(body, 64)))
    return {"subkeys": [subkey.hex() for subkey in subkeys], "bytes": request.hex()}


def sign_with_small_order_point(name, kind, statement):
    """Returns a signature whose R has order 2, so that only the cofactored equation holds."""
    key = derive_key(name)
    point = (FIELD_PRIME - 1).to_bytes(32, "little")
    challenge = hashlib.sha512(
        point + bytes(key.verify_key) + build_signed_bytes(kind, statement)
    ).digest()
    secret = nacl.bindings.crypto_sign_ed25519_sk_to_curve25519(bytes(key) + bytes(key.verify_key))
    scalar = int.from_bytes(challenge, "little") * int.from_bytes(secret, "little") % GROUP_ORDER
    return point + scalar.to_bytes(32, "little")


def sign_as_operators(indexes, kind, statement):
    """Operator 4 is the replacement for seat 0."""
    return [
        {
            "operator": index % 4,
            "signature": sign_statement(f"operator-{index}", kind, statement).hex(),
        }
        for index in indexes
    ]


def create_change(signers=(1, 2, 3), **overrides):
    change = {"epoch": 1, "seat": 0, "operator": create_operator(4)} | overrides
    return {"change": change, "signatures": sign_as_operators(signers, "CommitteeChange", change)}


def create_receipt(
    signers=(0, 1, 2), epoch=0, changes=(), leaf_index=5, depth=3, time=None, later_records=()
):
    fill = {"price": 4200000, "quantity": 1000, "fee": "4.2"}
    outcome = {"placed": {"fills": [fill], "open_quantity": 1500, "cancelled_quantity": 0}}
    record = {"executed": {"sequence": 300, "event": EVENT, "outcome": outcome}}
    update = {"shard": 1, "account": 7, "feed_index": 3, "records": [*later_records, record]}
    leaf = {"untimed_account": update}
    if time is not None:
        update = update | {"time": time}
        leaf = {"account": update}
    siblings = [rng.randbytes(32) for _ in range(depth)]
    node = compute_hash("qcx/1/merkle-leaf", encode_value("Leaf", leaf))
    for level, sibling in enumerate(siblings):
        node = compute_hash(
            "qcx/1/merkle-node", sibling + node if leaf_index >> level & 1 else node + sibling
        )
    header = generate_value("Header") | {"epoch": epoch, "group": 0, "outcomes_root": node.hex()}
    return {
        "format_version": 1,
        "update": update,
        "proof": {"leaf_index": leaf_index, "siblings": [sibling.hex() for sibling in siblings]},
        "certificate": {
            "header": header,
            "signatures": sign_as_operators(signers, "Header", header),
        },
        "committee_changes": list(changes),
    }


def replace_field(value, path, replacement):
    if not path:
        return replacement
    result = copy.copy(value)
    result[path[0]] = replace_field(value[path[0]], path[1:], replacement)
    return result


def create_receipt_vectors():
    receipt = create_receipt()
    signature = sign_with_small_order_point(
        "operator-0", "Header", receipt["certificate"]["header"]
    )
    later = {"unrecognized": {"index": 100, "content": [1, 2, 3]}}
    rejection = {"rejected": "unrecognized_200"}
    later_records = [
        later,
        {"executed": {"sequence": 298, "event": {"number": 1, "action": later}, "outcome": later}},
        {"executed": {"sequence": 299, "event": EVENT, "outcome": rejection}},
    ]
    valid_receipts = {
        "variants_of_a_later_release": create_receipt(time=5, later_records=later_records),
        "certified_by_a_later_committee": create_receipt((4, 1, 2), 0, [create_change()]),
        "three_signers": receipt,
        "with_time": create_receipt(time=1_800_000_000_000_000_000),
        "four_signers": create_receipt(signers=(3, 1, 0, 2)),
        "single_leaf": create_receipt(leaf_index=0, depth=0),
        "after_committee_change": create_receipt((4, 1, 2), 1, [create_change()]),
        "zip215_signature": replace_field(
            receipt, ["certificate", "signatures", 0, "signature"], signature.hex()
        ),
    }
    invalid_receipts = {
        "unknown_version": replace_field(receipt, ["format_version"], 2),
        "changed_account": replace_field(receipt, ["update", "account"], 8),
        "added_time": receipt | {"update": receipt["update"] | {"time": 5}},
        "changed_time": replace_field(create_receipt(time=4), ["update", "time"], 5),
        "changed_leaf_index": replace_field(receipt, ["proof", "leaf_index"], 4),
        "leaf_index_out_of_range": replace_field(receipt, ["proof", "leaf_index"], 13),
        "too_many_siblings": create_receipt(depth=33),
        "changed_header": replace_field(receipt, ["certificate", "header", "group"], 1),
        "two_signers": create_receipt(signers=(0, 1)),
        "repeated_signer": create_receipt(signers=(0, 1, 1)),
        "invalid_fourth_signature": create_receipt(signers=(1, 2, 3, 4)),
        "missing_committee_change": create_receipt((1, 2, 3), 1),
        "replaced_signer": create_receipt((0, 1, 2), 1, [create_change()]),
        "change_with_two_signers": create_receipt((4, 1, 2), 1, [create_change(signers=(1, 2))]),
        "change_skips_an_epoch": create_receipt((4, 1, 2), 2, [create_change(epoch=2)]),
        "change_reuses_a_key": create_receipt(
            (1, 2, 3), 1, [create_change(operator=create_operator(1))]
        ),
    }
    # These are the bytes of a `bot` record, which the text must not be able to hide.
    disguised = {"unrecognized": {"index": 5, "content": [9]}}
    return {
        "valid_receipts": valid_receipts,
        "invalid_receipts": invalid_receipts,
        "malformed_receipt": create_receipt(later_records=[disguised]),
    }


def create_vectors():
    request = {
        "shard": 1,
        "account": 7,
        "key": derive_public_key("trader"),
        "after": 999,
        "expires_at": 1_800_000_003_000_000_000,
        "events": [EVENT],
        "approvals": [],
    }
    parts = [request, request | {"shard": 300, "after": None, "events": [EVENT, EVENT]}]
    request_bytes, legacy_bytes = (
        sign_statement("trader", "Request", message) + message
        for message in (encode_request(parts), encode_value("Request", request))
    )
    submit = {"Submit": list(request_bytes)}
    payload = encode_value("ClientMessage", submit)
    values = {
        name: [generate_variant(*variant) for variant in kind]
        if isinstance(kind, list)
        else [generate_value(kind)]
        for name, kind in SCHEMA.items()
        if not isinstance(kind, str)
    }
    values["ClientMessage"][0] = submit
    # Only a signed request decodes as one.
    for message in values["ClientMessage"] + values["NodeMessage"]:
        if "SubmitCopy" in message:
            message["SubmitCopy"]["request"] = list(request_bytes)
        elif "SourceBlock" in message:
            message["SourceBlock"]["block"]["requests"] = [list(request_bytes)]
    values["SourceBlock"][0]["requests"] = [list(request_bytes)]
    # The text form of a receipt omits a null time.
    values["Receipt"][0]["update"]["time"] = generate_value("Timestamp")
    return {
        "genesis": GENESIS,
        "cluster_id": CLUSTER_ID.hex(),
        "encodings": {
            name: [{"value": value, "bytes": encode_value(name, value).hex()} for value in examples]
            for name, examples in values.items()
        },
        "signatures": {
            kind: {
                "secret_seed": bytes(derive_key("trader")).hex(),
                "statement": values[kind][0],
                "signed_bytes": build_signed_bytes(kind, values[kind][0]).hex(),
                "signature": sign_statement("trader", kind, values[kind][0]).hex(),
            }
            for kind in DOMAINS
        },
        "signed_request": {
            "secret_seed": bytes(derive_key("trader")).hex(),
            "parts": parts,
            "bytes": request_bytes.hex(),
            "digest": compute_hash("qcx/1/request", request_bytes).hex(),
            "frame": (len(payload).to_bytes(4, "little") + payload).hex(),
        },
        "sealed_request": seal_request(parts),
        "legacy_request": {"request": request, "bytes": legacy_bytes.hex()},
    } | create_receipt_vectors()


def format_json(value, depth=0):
    """Puts each entry of the two outer levels on one line."""
    if depth == 2 or not isinstance(value, dict):
        return json.dumps(value)
    indent = "  " * depth
    entries = (
        f"{indent}  {json.dumps(key)}: {format_json(item, depth + 1)}"
        for key, item in value.items()
    )
    return "{\n" + ",\n".join(entries) + f"\n{indent}}}"


if __name__ == "__main__":
    (DIRECTORY / "protocol.json").write_text(format_json(create_vectors()) + "\n")
