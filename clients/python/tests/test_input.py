"""Decimal arguments and configuration files."""

from decimal import Decimal, localcontext

import pytest
from local_cluster import LocalCluster

import qcx
from qcx import wire

MARKET = qcx.Market(wire.Market(0, "BTC-USD", 0, 1, 0, Decimal("0.05"), Decimal("1e-18")))


def test_conversions_are_exact_in_a_low_precision_context():
    with localcontext(prec=3):
        assert MARKET.to_ticks(Decimal("64000.15")) == 1_280_003
        assert str(MARKET.to_price(1_280_000)) == "64000"
        assert str(MARKET.to_quantity(2**128 - 1)) == "340282366920938463463.374607431768211455"


@pytest.mark.parametrize(
    ("price", "expected"),
    [
        ("64000.01", "not a positive multiple of the tick_size 0.05 of BTC-USD"),
        ("0", "not a positive multiple"),
        ("-1", "negative"),
        ("NaN", "not finite"),
        ("1e999999999", "too large"),
        ("1e-999999999", "more than 18 decimal digits"),
        ("1.0000000000000000000000000000001", "more than 18 decimal digits"),
        ("64,000", "not a decimal number"),
    ],
)
def test_invalid_price_names_the_cause(price, expected):
    with pytest.raises(ValueError, match=expected):
        MARKET.to_ticks(price)


def test_float_is_rejected():
    with pytest.raises(TypeError, match="quantity must be a Decimal, int or str, not float"):
        MARKET.to_lots(0.5)


def test_topology_with_bom_crlf_and_ipv6(tmp_path):
    path = tmp_path / "topology.toml"
    content = '[[nodes]]\noperator = 2\ngroups = [5]\nclient_address = "[::1]:7100"\n'
    path.write_text(content, encoding="utf-8-sig", newline="\r\n")
    assert qcx.Topology.from_file(path).addresses == {(5, 2): ("::1", 7100)}


@pytest.mark.parametrize(
    ("file_type", "content", "expected"),
    [
        (qcx.Topology, "", "missing field 'nodes'"),
        (qcx.Topology, '[[nodes]]\noperator = 0\nclient_address = "a"', "not HOST:PORT"),
        (qcx.Venue, "format_version = 1", "missing field 'name'"),
        (qcx.SigningKey, f'public_key = "{"0" * 64}"', "secret_seed"),
        (
            qcx.SigningKey,
            f'secret_seed = "{"1" * 64}"\npublic_key = "{"0" * 64}"',
            "does not match",
        ),
    ],
)
def test_invalid_file_names_the_path_and_the_cause(tmp_path, file_type, content, expected):
    path = tmp_path / "input.toml"
    path.write_text(content)
    path.chmod(0o600)
    with pytest.raises(ValueError, match=f"input.toml[:,] .*{expected}"):
        file_type.from_file(path)


@pytest.mark.parametrize("mode", [0o644, 0o640, 0o602])
def test_key_file_that_other_users_can_access_is_refused(tmp_path, mode):
    path = tmp_path / "account.key"
    with pytest.raises(FileNotFoundError, match=r"account\.key"):
        qcx.SigningKey.from_file(path)
    output = LocalCluster(tmp_path).run_command("keygen", path)
    assert qcx.SigningKey.from_file(path).public_key.hex() in output
    path.chmod(mode)
    with pytest.raises(PermissionError, match=f"mode {mode:o}.*chmod 600"):
        qcx.SigningKey.from_file(path)
