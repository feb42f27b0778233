use proptest::prelude::*;
use qcx_protocol::Amount;
use qcx_protocol::amount::AmountError;

fn parse_amount(text: &str) -> Amount {
    text.parse().unwrap()
}

#[test]
fn equivalent_notations_parse_to_one_value() {
    for text in ["42.5", "42.50", "042.5", "42.5000000000000000000000000"] {
        assert_eq!(parse_amount(text), Amount(42_500_000_000_000_000_000));
    }
    assert_eq!(
        ["0", ".5", "100.", "1.000"].map(|text| parse_amount(text).to_string()),
        ["0", "0.5", "100", "1"]
    );
}

#[test]
fn invalid_text_names_its_cause() {
    for text in ["", ".", "-1", "+1", "1e3", "1,5", " 1", "1.2.3", "NaN", "١"] {
        assert_eq!(text.parse::<Amount>(), Err(AmountError::Malformed(text.to_owned())));
    }
    assert!(matches!("0.0000000000000000001".parse::<Amount>(), Err(AmountError::TooPrecise(_))));
    assert_eq!(parse_amount("340282366920938463463.374607431768211455"), Amount(u128::MAX));
    for text in ["340282366920938463463.374607431768211456", "340282366920938463464"] {
        assert!(matches!(text.parse::<Amount>(), Err(AmountError::Overflow(_))));
    }
}

#[test]
fn product_never_rounds_or_wraps() {
    assert_eq!(
        parse_amount("0.01").checked_mul(parse_amount("0.0001")),
        Some(parse_amount("0.000001"))
    );
    assert_eq!(Amount(1).checked_mul(parse_amount("0.5")), None);
    assert_eq!(Amount(u128::MAX).checked_mul(Amount::ONE), Some(Amount(u128::MAX)));
    assert_eq!(Amount(u128::MAX).checked_mul(Amount::from_integer(2)), None);
}

#[test]
fn step_count_is_a_positive_64_bit_integer() {
    let step = parse_amount("0.25");
    assert_eq!(parse_amount("42.5").count_steps(step), Ok(170));
    for (value, step) in [(parse_amount("42.6"), step), (Amount::ZERO, step), (step, Amount::ZERO)]
    {
        assert_eq!(value.count_steps(step), Err(AmountError::OffGrid { value, step }));
    }
    assert!(matches!(Amount(1 << 64).count_steps(Amount(1)), Err(AmountError::Overflow(_))));
}

/// Covers every magnitude, with and without trailing decimal zeros.
fn generate_amount() -> impl Strategy<Value = Amount> {
    (any::<u128>(), 0..128u32, 0..20u32).prop_map(|(bits, shift, zero_count)| {
        Amount((bits >> shift) / 10u128.pow(zero_count) * 10u128.pow(zero_count))
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(10_000))]

    #[test]
    fn text_round_trips(amount in generate_amount()) {
        prop_assert_eq!(parse_amount(&amount.to_string()), amount);
    }

    #[test]
    fn product_is_commutative_and_exact(left in generate_amount(), right in generate_amount()) {
        let product = left.checked_mul(right);
        prop_assert_eq!(product, right.checked_mul(left));
        if let Some(scaled) = left.0.checked_mul(right.0) {
            let one = Amount::ONE.0;
            prop_assert_eq!(product, scaled.is_multiple_of(one).then_some(Amount(scaled / one)));
        }
    }

    #[test]
    fn product_with_an_integer_equals_scaling(amount in generate_amount(), count: u64) {
        let product = amount.checked_mul(Amount::from_integer(count));
        prop_assert_eq!(product, amount.checked_scale(count));
    }
}
