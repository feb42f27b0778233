//! Random transfers, returns, conditions and dependent events in two shards, executed by the engine
//! and by the reference matcher, across seat changes and disaster recoveries.

use crate::custody::certify_update;
use crate::harness::*;
use crate::reference::{compare_records, predict_records};
use qcx_protocol::merkle::{MerkleTree, hash_leaf};
use qcx_protocol::testing::append_test_change;
use qcx_protocol::transfer::{REFUND_INDEX_OFFSET, TransferProof};
use qcx_reference::ReferenceShard;
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU8;

const ACCOUNTS: [AccountId; 3] = [A, B, C];

struct Scenario {
    rng: ChaCha20Rng,
    shards: [(TestShard, ReferenceShard); 2],
    chain: CommitteeChain,
    /// Every debit and refund, with its account.
    proofs: Vec<(AccountId, TransferProof)>,
    /// The amounts of the debits that are neither credited nor refunded.
    open_debits: BTreeMap<(ShardId, Sequence), u128>,
    /// Deposits minus withdrawals.
    supply: u128,
    /// The kinds of events and results that have occurred.
    coverage: BTreeSet<String>,
}

pub fn get_variant_name(value: &impl std::fmt::Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphabetic).collect()
}

impl Scenario {
    fn new(seed: u64) -> Self {
        let genesis = Genesis {
            format_version: 1 + seed as u32 % genesis::GENESIS_FORMAT_VERSION,
            ..GENESIS.clone()
        };
        Self {
            rng: ChaCha20Rng::seed_from_u64(seed),
            shards: [0, 1].map(|id| {
                (TestShard::new(&genesis, id), ReferenceShard::new(&genesis, ShardId(id)))
            }),
            chain: CommitteeChain::from_genesis(&genesis),
            proofs: Vec::new(),
            open_debits: BTreeMap::new(),
            supply: 0,
            coverage: BTreeSet::new(),
        }
    }

    fn draw_below(&mut self, limit: u64) -> u64 {
        self.rng.next_u64() % limit
    }

    fn choose_value<T: Clone>(&mut self, values: &[T]) -> T {
        values[self.draw_below(values.len() as u64) as usize].clone()
    }

    /// Up to 40 steps before or 10 steps after the current time.
    fn draw_proposal_time(&mut self) -> Timestamp {
        Timestamp(self.shards[0].0.time.0 + self.draw_below(50) - 40)
    }

    fn draw_rules(&mut self) -> Box<MarketRules> {
        use MarketStatus::*;
        Box::new(MarketRules {
            status: self.choose_value(&[Open, Open, CancelOnly, Halted]),
            taker_fee_ppm: self.choose_value(&[0, 0, 0, 50_000, MAX_FEE_PPM + 1]),
            ..MarketRules::default()
        })
    }

    fn draw_condition(&mut self) -> Condition {
        let conditions = [
            Condition::OwnerKey(get_owner_key(self.choose_value(&ACCOUNTS))),
            Condition::ProposedAt(self.draw_proposal_time()),
            Condition::RecoveryEpoch(self.draw_below(3)),
            Condition::ExistingAccount,
        ];
        self.choose_value(&conditions)
    }

    /// Adds no condition, any condition, or one that applies to `action`.
    fn add_condition(&mut self, action: Action) -> Instruction {
        let kind = self.draw_below(10);
        if kind < 3 {
            return action.into();
        }
        let mut conditions = std::iter::repeat_with(|| self.draw_condition());
        let condition = conditions.find(|condition| kind == 3 || condition.applies_to(&action));
        action.with_condition(condition.unwrap())
    }

    fn draw_approved_action(&mut self, shard: usize, account: AccountId) -> Instruction {
        let owner_key = get_owner_key(account);
        let action = match self.draw_below(10) {
            0..2 => Action::Register { owner_key },
            2 => Action::SetOwnerKey { owner_key, proposed_at: self.draw_proposal_time() },
            3..6 => Action::SetRules {
                pair: PairId(shard as u32),
                rules: self.draw_rules(),
                expected_rules: (self.draw_below(2) == 0).then(|| self.draw_rules()),
            },
            _ => Action::Deposit { asset: QUOTE, amount: Amount(self.draw_below(200).into()) },
        };
        self.add_condition(action)
    }

    /// `number` is that of the event.
    fn draw_account_action(&mut self, shard: usize, number: u64) -> Instruction {
        let (pair, amount) = (PairId(shard as u32), Amount(self.draw_below(30).into()));
        let other_shard = ShardId(1 - shard as u16);
        let mut action = match self.draw_below(16) {
            0 => Action::TransferBack { source: other_shard, asset: QUOTE, amount }.into(),
            1 => Action::Withdraw { asset: QUOTE, amount, address: "x".into() }.into(),
            2 => crate::bots::add_bot(1, Action::CancelAll { pair }),
            3..5 => Action::CancelAll { pair }.into(),
            7 => Action::NoOperation.into(),
            5..7 => Action::Place(Order { pair, ..create_buy(1, 9) }).with_bot(NonZeroU8::MIN),
            _ => Action::TransferOut { destination: other_shard, asset: QUOTE, amount }.into(),
        };
        if self.draw_below(4) == 0 {
            action = crate::tags::add_tag(self.draw_below(6), 0, action);
        }
        if self.draw_below(3) == 0 {
            let predecessor = OrderNumber(number.saturating_sub(self.choose_value(&[1, 1, 1, 2])));
            action = action.with_predecessor(predecessor);
        }
        action
    }

    fn use_proof(&mut self, shard: usize, account: AccountId) {
        let recent_proofs = self.proofs[self.proofs.len().saturating_sub(4)..].to_vec();
        let (owner, mut proof) = self.choose_value(&recent_proofs);
        let (mut destination, mut recipient) = (1 - usize::from(proof.source.0), owner);
        match self.draw_below(20) {
            0 => (destination, recipient) = (shard, account),
            1 => proof.amount.0 += 1,
            2 => proof.signer_epoch += 1,
            _ => {}
        }
        let action = match self.draw_below(5) {
            0..2 => Action::ReturnTransfer(proof.into()).into(),
            2..4 => Action::TransferIn(proof.into()).into(),
            _ => self.add_condition(Action::ApprovedTransferIn(proof.into())),
        };
        self.execute_actions(destination, recipient, vec![action]);
    }

    fn certify_transfer(&self, update: AccountUpdate) -> TransferProof {
        let tree = MerkleTree::new([hash_leaf(&codec::encode(&Leaf::Account(update.clone())))]);
        let source = &self.shards[usize::from(update.shard.0)].0;
        certify_update(source, update, &tree, 0, &self.chain)
    }

    /// The recovery of `shard` loses a debit that the other shard has returned.
    fn recover_shard(&mut self, shard: usize, account: AccountId) {
        let (source, destination) = (ShardId(shard as u16), ShardId(1 - shard as u16));
        let action = Action::TransferOut { destination, asset: QUOTE, amount: Amount(5) };
        let debits =
            self.proofs.iter().filter(|(_, proof)| proof.source == source && !proof.is_refund());
        let records = vec![Record::Executed {
            sequence: self.shards[shard].0.engine.sequence() + 1,
            event: Event::new(OrderNumber(1), action),
            outcome: Outcome::TransferredOut {
                transfer_index: debits.count() as u64 + 1,
                asset_name: GENESIS.assets[0].clone(),
            },
        }];
        let update =
            AccountUpdate { shard: source, account, feed_index: Some(1), records, time: None };
        let action = Action::ReturnTransfer(self.certify_transfer(update).into());
        self.execute_actions(1 - shard, account, vec![action.into()]);
        let (shard, reference) = &mut self.shards[shard];
        shard.engine.set_committees(shard.committees.clone());
        shard.engine.skip_lost_sequences();
        shard.execute_block(&[]);
        reference.skip_lost_sequences();
    }

    fn run_step(&mut self) {
        for (shard, reference) in &mut self.shards {
            shard.time.0 += 1;
            assert_eq!(reference.advance_time(shard.time), []);
        }
        let (shard, account) = (self.draw_below(2) as usize, self.choose_value(&ACCOUNTS));
        match self.draw_below(100) {
            0 => {
                let seat = OperatorId::ALL[self.chain.epoch() as usize % OPERATOR_COUNT];
                append_test_change(&mut self.chain, seat);
                for (shard, reference) in &mut self.shards {
                    shard.committees =
                        self.chain.list_committees(self.chain.epoch()).unwrap().into();
                    reference.set_committees(&shard.committees);
                }
            }
            1 => self.recover_shard(shard, account),
            2..35 if !self.proofs.is_empty() => self.use_proof(shard, account),
            2..70 => {
                let action = self.draw_approved_action(shard, account);
                self.execute_actions(shard, account, vec![action]);
            }
            _ => {
                let repeat_count = self.choose_value(&[0, 0, 0, 3]);
                let last_number = &mut self.shards[shard].0.last_number.0;
                *last_number = last_number.saturating_sub(repeat_count);
                let numbers = (*last_number + 1..).take(1 + self.draw_below(4) as usize);
                let actions =
                    numbers.map(|number| self.draw_account_action(shard, number)).collect();
                self.execute_actions(shard, account, actions);
            }
        }
    }

    fn execute_actions(&mut self, index: usize, account: AccountId, actions: Vec<Instruction>) {
        let signer = if self.draw_below(8) == 0 { AccountId(9) } else { account };
        let (shard, reference) = &mut self.shards[index];
        let request =
            Request { key: get_owner_key(signer), ..shard.create_request(account, actions) };
        let expected = predict_records(reference, &request);
        compare_records(shard, std::slice::from_ref(&request), expected);
        assert_eq!(shard.list_balances(account), reference.list_balances(account));
        assert_eq!(
            shard.engine.answer_query(&Query::Markets),
            reference.answer_query(&Query::Markets)
        );
        let ids = Vec::from_iter(self.proofs.iter().map(|(_, proof)| proof.get_id()));
        crate::entries::compare_account_query(shard, reference, account, AccountQuery::Funds(ids));
        for update in shard.updates.clone() {
            update.records.iter().for_each(|record| self.record_coverage(&request, record));
            self.record_funds(update);
        }
        let balances = self
            .shards
            .iter()
            .flat_map(|(shard, _)| ACCOUNTS.map(|account| shard.get_balance(account, QUOTE)));
        let escrow: u128 = balances.map(|(available, reserved)| available + reserved).sum();
        assert_eq!(escrow + self.open_debits.values().sum::<u128>(), self.supply);
    }

    fn record_funds(&mut self, update: AccountUpdate) {
        for record in &update.records {
            let Record::Executed { event, outcome, sequence } = record else { continue };
            match &event.action {
                _ if matches!(outcome, Outcome::Rejected(_)) => {}
                Action::Deposit { amount, .. } => self.supply += amount.0,
                Action::Withdraw { amount, .. } => self.supply -= amount.0,
                Action::TransferOut { amount, .. } => {
                    assert_eq!(self.open_debits.insert((update.shard, *sequence), amount.0), None);
                }
                Action::TransferIn(proof) | Action::ApprovedTransferIn(proof) => {
                    let debit = match proof.transfer_index.checked_sub(REFUND_INDEX_OFFSET) {
                        Some(sequence) => (update.shard, sequence),
                        None => (proof.source, proof.sequence),
                    };
                    assert_eq!(self.open_debits.remove(&debit), Some(proof.amount.0), "{debit:?}");
                }
                _ => {}
            }
            if let Outcome::TransferredOut { .. } = outcome {
                self.proofs.push((update.account, self.certify_transfer(update.clone())));
            }
        }
    }

    fn record_coverage(&mut self, request: &Request, record: &Record) {
        let (number, result) = match record {
            Record::Executed { event, outcome: Outcome::Rejected(reason), .. } => {
                (event.number, get_variant_name(reason))
            }
            Record::Executed { event, .. } => (event.number, "Applied".to_owned()),
            Record::Skipped { event, cause, .. } => (event.number, get_variant_name(cause)),
            _ => return,
        };
        let event = request.events.iter().find(|event| event.number == number).unwrap();
        let kind = match &event.action {
            _ if let Some(condition) = &event.envelope.condition => get_variant_name(condition),
            _ if event.envelope.predecessor.is_some() => "Dependent".to_owned(),
            _ if event.envelope.tag.is_some() => "Tagged".to_owned(),
            _ if event.envelope.bot.is_some() => "Bot".to_owned(),
            Action::TransferIn(proof) if proof.is_refund() => "Refund".to_owned(),
            action => get_variant_name(action),
        };
        self.coverage.insert(format!("{kind} {result}"));
    }
}

#[test]
fn two_shards_match_the_reference_matcher_and_conserve_assets() {
    let mut coverage = BTreeSet::new();
    for seed in 0..48 {
        println!("seed {seed}");
        let mut scenario = Scenario::new(seed);
        (0..200).for_each(|_| scenario.run_step());
        coverage.append(&mut scenario.coverage);
    }
    for (kind, results) in [
        ("Dependent", "Applied PredecessorSkipped Duplicate DuplicateTag InvalidTag InvalidBot"),
        ("ReturnTransfer", "Applied TransferAlreadyCredited Unauthorized"),
        ("Refund", "Applied TransferAlreadyCredited InvalidTransferProof"),
        ("TransferIn", "Applied TransferReturned RetiredTransferSigners"),
        ("OwnerKey", "Applied AlreadyRegistered WrongOwner UnknownAccount Unauthorized"),
        ("ProposedAt", "Applied Superseded RulesChanged InvalidRules"),
        ("RecoveryEpoch", "Applied Superseded"),
        ("ExistingAccount", "Applied Superseded UnsupportedAction"),
        ("SetOwnerKey", "Applied Superseded"),
        ("SetRules", "Applied Superseded"),
    ] {
        for case in results.split(' ').map(|result| format!("{kind} {result}")) {
            assert!(coverage.contains(&case), "no seed covers {case}");
        }
    }
}
