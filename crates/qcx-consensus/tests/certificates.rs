//! Forged, altered and replayed certificates and shares.

use qcx_consensus::*;
use qcx_protocol::committee::{CertificateError, OperatorSignature};
use qcx_protocol::signature::{SignatureDomain, Statement};
use qcx_protocol::testing::{create_test_genesis, derive_test_key};
use qcx_protocol::*;
use qcx_sequencer::{LogTip, TipStatement};
use serde::Serialize;
use serde::de::DeserializeOwned;

const GROUP: GroupId = GroupId(0);
const BLOCK: BlockId = BlockId { view: 1, digest: Digest([7; 32]) };
const VOTE: VoteStatement = VoteStatement {
    epoch: 0,
    group: GROUP,
    block: BLOCK,
    parent: BlockId::GENESIS,
    excluded: Some(OperatorId::ALL[2]),
};
const TIMEOUT: TimeoutStatement =
    TimeoutStatement { epoch: 0, group: GROUP, view: 1, high_qc_view: 0 };

fn create_committee() -> Committee {
    Committee::from_genesis(&create_test_genesis(2, 2))
}

fn create_chain() -> CommitteeChain {
    CommitteeChain::from_genesis(&create_test_genesis(2, 2))
}

fn sign_statement<S: Statement>(signer: usize, statement: S) -> Signed<S> {
    let key = derive_test_key("operator", signer as u64);
    Signed { signature: key.sign(&create_committee().cluster_id, &statement), statement }
}

fn create_qc(signers: &[usize]) -> QuorumCertificate {
    let signatures = signers.iter().map(|&signer| OperatorSignature {
        operator: OperatorId::ALL[signer],
        signature: sign_statement(signer, VOTE).signature,
    });
    QuorumCertificate { statement: VOTE, signatures: signatures.collect() }
}

fn create_tc(signers: &[usize]) -> TimeoutCertificate {
    let shares = signers.iter().map(|&signer| TimeoutShare {
        epoch: 0,
        operator: OperatorId::ALL[signer],
        high_qc_view: 0,
        signature: sign_statement(signer, TIMEOUT).signature,
    });
    TimeoutCertificate { view: TIMEOUT.view, shares: shares.collect() }
}

fn check_every_byte_is_signed<T: Serialize + DeserializeOwned>(
    value: &T,
    is_valid: impl Fn(&T) -> bool,
) {
    assert!(is_valid(value));
    for index in 0..codec::encode(value).len() {
        let mut bytes = codec::encode(value);
        bytes[index] ^= 1;
        assert!(!codec::decode(&bytes).is_ok_and(|changed| is_valid(&changed)), "byte {index}");
    }
}

fn check_statement<S: Statement + DeserializeOwned + Copy>(statement: S) {
    let (committee, signer, signed) =
        (create_committee(), OperatorId::ALL[0], sign_statement(0, statement));
    check_every_byte_is_signed(&signed, |signed| signed.verify(&committee, signer).is_ok());
    assert!(
        signed
            .verify(&Committee { cluster_id: Digest::ZERO, ..create_committee() }, signer)
            .is_err()
    );
    let domains = [
        VoteStatement::DOMAIN,
        TimeoutStatement::DOMAIN,
        ProposalStatement::DOMAIN,
        TipStatement::DOMAIN,
        SignatureDomain::Header,
    ];
    let accepted = domains.into_iter().filter(|&domain| {
        let signature = derive_test_key("operator", 0).sign_bytes(
            domain,
            &committee.cluster_id,
            &codec::encode(&statement),
        );
        Signed { statement, signature }.verify(&committee, signer).is_ok()
    });
    assert_eq!(accepted.collect::<Vec<_>>(), [S::DOMAIN]);
}

#[test]
fn signatures_bind_every_field_the_kind_and_the_cluster() {
    check_statement(VOTE);
    check_statement(TIMEOUT);
    check_statement(ProposalStatement { group: GROUP, block: BLOCK });
    check_statement(TipStatement {
        group: GROUP,
        tip: LogTip { complaint: VOTE.excluded, ..LogTip::EMPTY },
    });
}

#[test]
fn certificates_bind_every_field_and_the_group() {
    let (committee, qc, tc) = (create_chain(), create_qc(&[0, 1, 2]), create_tc(&[0, 1, 2]));
    check_every_byte_is_signed(&qc, |qc| qc.verify(&committee, GROUP).is_ok());
    check_every_byte_is_signed(&tc, |tc| tc.verify(&committee, GROUP, 0).is_ok());
    check_every_byte_is_signed(&QuorumCertificate::genesis(GROUP), |qc| {
        qc.verify(&committee, GROUP).is_ok()
    });
    assert_eq!(qc.verify(&committee, GroupId(1)), Err(ConsensusError::WrongGroup(GROUP)));
    assert!(tc.verify(&committee, GroupId(1), 0).is_err());
}

#[test]
fn certificates_need_three_distinct_signers() {
    let cases: [(&[usize], _); 3] = [
        (&[0, 1], CertificateError::TooFewSigners(2)),
        (&[0, 1, 1], CertificateError::RepeatedSigner(OperatorId::ALL[1])),
        (&[3, 3, 3], CertificateError::RepeatedSigner(OperatorId::ALL[3])),
    ];
    for (signers, expected) in cases {
        assert_eq!(create_qc(signers).verify(&create_chain(), GROUP), Err(expected.clone().into()));
        assert_eq!(create_tc(signers).verify(&create_chain(), GROUP, 0), Err(expected.into()));
    }
}

#[test]
fn invalid_and_repeated_shares_neither_form_nor_block_a_certificate() {
    let committee = create_chain();
    let mut pacemaker = Pacemaker::new(GROUP, OperatorId::ALL[0], Certificates::genesis(GROUP));
    // Operator 3 sends shares that carry the signature of operator 0.
    for (sender, signer) in [(3, 0), (0, 0), (1, 1), (1, 1), (3, 0), (2, 2)] {
        let operator = OperatorId::ALL[sender];
        pacemaker.insert_vote(operator, sign_statement(signer, VOTE));
        let qc = pacemaker.form_qc(&committee, VOTE);
        pacemaker.add_timeout(&committee, operator, sign_statement(signer, TIMEOUT)).unwrap();
        assert_eq!(qc, (sender == 2).then(|| create_qc(&[0, 1, 2])));
        assert_eq!(pacemaker.high_tc().cloned(), (sender == 2).then(|| create_tc(&[0, 1, 2])));
    }
}

#[test]
fn a_retired_key_does_not_count_beside_a_timeout_of_a_later_epoch() {
    let mut chain = create_chain();
    testing::append_test_change(&mut chain, OperatorId::ALL[0]);
    let mut tc = create_tc(&[0, 1, 2]);
    assert_eq!(tc.verify(&chain, GROUP, 0), Ok(()));
    let expected = Err(CertificateError::InvalidSignature(OperatorId::ALL[0]).into());
    assert_eq!(tc.verify(&chain, GROUP, 1), expected);
    let signature = sign_statement(1, TimeoutStatement { epoch: 1, ..TIMEOUT }).signature;
    tc.shares[1] = TimeoutShare { epoch: 1, signature, ..tc.shares[1] };
    assert_eq!(tc.verify(&chain, GROUP, 0), expected);
    tc.shares[0] = create_tc(&[3]).shares[0];
    assert_eq!(tc.verify(&chain, GROUP, 0), Ok(()));
}
