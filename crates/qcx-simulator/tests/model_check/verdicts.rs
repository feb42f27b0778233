//! The verdict rule for one sealed request, whose client colludes with the Byzantine operator.
//!
//! `decide_verdicts` keeps no state while a request is pending, so trying every set of reports covers
//! every order in which they can arrive.

use qcx_protocol::event::{Action, Event};
use qcx_protocol::request::Request;
use qcx_protocol::sealing::testing::*;
use qcx_protocol::sealing::*;
use qcx_protocol::testing::*;
use qcx_protocol::*;

const CONTEXT: BlockContext =
    BlockContext { group: GroupId(0), digest: Digest([7; 32]), epoch: 0, time: Timestamp(100) };
const INELIGIBLE: u128 = 0;

type Subkeys = [Subkey; OPERATOR_COUNT];
/// One peer's shares and its served form of the request. Each may be absent.
type Report = (Option<BlockShares>, Vec<SignedRequest>);

/// The client's choices. Each mask has a bit for each seat.
#[derive(Clone, Copy, Debug, Default)]
struct Defects {
    /// The ciphertext and the key checks use `FALSE_SUBKEY`.
    false_key_mask: u8,
    /// The tag is that of `FALSE_SUBKEY`.
    false_tag_mask: u8,
    has_key_checks: bool,
}

struct Model {
    master_keys: [MasterKeys; OPERATOR_COUNT],
    client_key: SecretKey,
    subkeys: Subkeys,
}

fn encode_share(word: u128) -> BlockShares {
    BlockShares(word.to_le_bytes().to_vec().into())
}

fn decode_share(shares: &BlockShares) -> u128 {
    u128::from_le_bytes(shares.0[..].try_into().unwrap())
}

impl Model {
    fn new() -> Self {
        let committee = Committee::from_genesis(&add_test_sealing_keys(create_test_genesis(1, 1)));
        let master_keys = OperatorId::ALL.map(|seat| {
            let signing_key = derive_test_key("operator", seat.index() as u64);
            MasterKeys::derive(&committee, seat, &signing_key).unwrap()
        });
        let client_key = derive_test_key("account", 0);
        let subkeys = combine_subkeys([&master_keys[0], &master_keys[1]], &client_key.public_key());
        Self { master_keys, client_key, subkeys }
    }

    fn select_subkeys(&self, false_mask: u8) -> Subkeys {
        std::array::from_fn(|seat| {
            [self.subkeys[seat], FALSE_SUBKEY][usize::from(false_mask >> seat & 1)]
        })
    }

    fn seal_request(&self, defects: Defects) -> SignedRequest {
        let part = Request {
            shard: ShardId(0),
            account: AccountId(0),
            key: self.client_key.public_key(),
            after: None,
            expires_at: CONTEXT.time,
            events: vec![Event::new(OrderNumber(1), Action::CancelAll { pair: PairId(0) })],
            approvals: Vec::new(),
        };
        let parameters = SealParameters {
            group: CONTEXT.group,
            epoch: CONTEXT.epoch,
            subkeys: &self.select_subkeys(defects.false_key_mask),
            salt: [3; 16],
            routing_shard: ShardId(0),
            is_declared: false,
            is_shard_declared: false,
            has_key_checks: defects.has_key_checks,
            predecessor: None,
            min_padded_bytes: 0,
        };
        let request =
            SignedRequest::seal_parts(&[part], &Digest::ZERO, &self.client_key, &parameters);
        let tag_subkeys =
            OperatorId::ALL.into_iter().zip(self.select_subkeys(defects.false_tag_mask));
        tag_subkeys.fold(request.unwrap(), |request, (seat, key)| replace_tag(&request, seat, &key))
    }

    fn create_opener(
        &self,
        seat: OperatorId,
        request: &SignedRequest,
    ) -> (BlockOpener, [BlockShares; 3]) {
        let keys = std::slice::from_ref(&self.master_keys[seat.index()]);
        BlockOpener::new(seat, &CONTEXT, keys, &[request])
    }

    fn compute_share(
        &self,
        sender: OperatorId,
        recipient: OperatorId,
        request: &SignedRequest,
    ) -> u128 {
        let index = sender.peers().iter().position(|&peer| peer == recipient).unwrap();
        decode_share(&self.create_opener(sender, request).1[index])
    }

    /// Returns the form that `seat` gives the request once all its peers have sent honest shares.
    fn open_honestly(&self, seat: OperatorId, request: &SignedRequest) -> SignedRequest {
        let reports = (seat.peers())
            .map(|peer| (Some(encode_share(self.compute_share(peer, seat, request))), Vec::new()));
        decide_verdict(&self.create_opener(seat, request).0, request, reports.each_ref()).unwrap()
    }

    /// The operator knows all subkeys, so it can aim at the true or the false partial key of `seat`,
    /// in combination with either honest peer's share or objection.
    fn list_byzantine_reports(
        &self,
        (byzantine, seat): (OperatorId, OperatorId),
        defects: Defects,
        request: &SignedRequest,
    ) -> Vec<Report> {
        let flawless = self.seal_request(Defects::default());
        let true_share = self.compute_share(byzantine, seat, &flawless);
        let key_difference = compute_partial_key(request, &self.subkeys[seat.index()])
            ^ compute_partial_key(request, &FALSE_SUBKEY);
        let mut words = vec![INELIGIBLE, true_share];
        let own_index = seat.peers().iter().position(|&peer| peer == byzantine).unwrap();
        for (index, peer) in seat.peers().into_iter().enumerate().filter(|it| it.0 != own_index) {
            // Three such multiplications are the identity.
            let combine = |word| combine_shares([(own_index, word), (index, 0)]);
            let shift = combine(combine(key_difference));
            let unmasked_share = true_share ^ self.compute_share(peer, seat, &flawless);
            words.extend([true_share ^ shift, unmasked_share, unmasked_share ^ shift]);
        }
        let malformed = [None, Some(BlockShares(Vec::new().into()))];
        let shares = words.into_iter().map(|word| Some(encode_share(word))).chain(malformed);
        let masks = [0, 1 << seat.index(), defects.false_key_mask, 0xf];
        let forms = masks.map(|mask| vec![open_with_subkeys(request, &self.select_subkeys(mask))]);
        let void = RequestKeys(vec![0; 16].into()).open_requests(std::slice::from_ref(request));
        let forms = [&forms[..], &[void, Vec::new()]].concat();
        shares
            .flat_map(|shares| forms.iter().map(move |form| (shares.clone(), form.clone())))
            .collect()
    }

    /// Returns the number of cases.
    fn check_request(&self, byzantine: OperatorId, defects: Defects) -> usize {
        let request = self.seal_request(defects);
        let is_flawless = defects.false_key_mask | defects.false_tag_mask == 0;
        let expected = if is_flawless { SealState::Opened } else { SealState::Void };
        let shares = byzantine.peers().map(|peer| self.compute_share(peer, byzantine, &request));
        let is_eligible = defects.false_tag_mask == 0 && (is_flawless || !defects.has_key_checks);
        let share_count = shares.iter().filter(|&&share| share != INELIGIBLE).count();
        assert_eq!(share_count >= WEAK_QUORUM, is_eligible, "{byzantine} decrypts {defects:?}");
        let honest_forms = OperatorId::ALL.map(|seat| self.open_honestly(seat, &request));
        let mut case_count = 0;
        for seat in byzantine.peers() {
            let opener = self.create_opener(seat, &request).0;
            let [first, second, third] = seat.peers().map(|peer| {
                if peer == byzantine {
                    return self.list_byzantine_reports((byzantine, seat), defects, &request);
                }
                let shares = encode_share(self.compute_share(peer, seat, &request));
                let forms = [Vec::new(), vec![honest_forms[peer.index()].clone()]];
                let pair_with_shares =
                    |form: Vec<_>| [(None, form.clone()), (Some(shares.clone()), form)];
                forms.into_iter().flat_map(pair_with_shares).collect()
            });
            for first in &first {
                for second in &second {
                    for third in &third {
                        let reports = [first, second, third];
                        let verdict = decide_verdict(&opener, &request, reports);
                        let honest = seat.peers().into_iter().zip(reports);
                        let honest = Vec::from_iter(honest.filter(|(peer, _)| *peer != byzantine));
                        // A peer that has delivered a void request also serves its shares.
                        let must_decide = honest.iter().all(|(_, report)| !report.1.is_empty())
                            || honest.iter().all(|(_, (shares, forms))| {
                                shares.is_some() || forms.iter().any(SignedRequest::is_readable)
                            });
                        assert!(
                            verdict.as_ref().map_or(!must_decide, |form| {
                                form.seal_state() == Some(expected)
                                    && form.as_bytes() == honest_forms[0].as_bytes()
                            }),
                            "seat {seat} decides {verdict:?} for {defects:?} with Byzantine seat {byzantine} and {reports:?}"
                        );
                        case_count += 1;
                    }
                }
            }
        }
        case_count
    }
}

fn decide_verdict(
    opener: &BlockOpener,
    request: &SignedRequest,
    reports: [&Report; 3],
) -> Option<SignedRequest> {
    let reports =
        reports.map(|(shares, requests)| PeerReport { shares: shares.as_ref(), requests });
    let (mut opener, mut requests) = (opener.clone(), [request.clone()]);
    opener.decide_verdicts(&requests, &reports).then(|| opener.open_requests(&mut requests))?;
    requests.into_iter().next()
}

#[test]
fn honest_replicas_reach_the_verdict_that_the_bytes_determine() {
    let model = Model::new();
    let all_defects = (0..512u16).map(|bits| Defects {
        false_key_mask: bits as u8 & 0xf,
        false_tag_mask: bits as u8 >> 4,
        has_key_checks: bits >= 256,
    });
    let case_counts = all_defects
        .flat_map(|defects| OperatorId::ALL.map(|seat| model.check_request(seat, defects)));
    assert_eq!(case_counts.sum::<usize>(), 512 * 4 * 3 * 60 * 4 * 4);
}
