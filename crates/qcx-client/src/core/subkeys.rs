//! Decides from the operators' answers which subkeys a key seals with.
//!
//! Subkey `j` never comes from operator `j`, so no operator knows all four whatever it answers.

use super::types::OperatorSet;
use qcx_protocol::sealing::Subkey;
use qcx_protocol::{Epoch, OPERATOR_COUNT, OperatorId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct SubkeySet {
    pub epoch: Epoch,
    /// By the seat that lacks the master key.
    pub subkeys: [Subkey; OPERATOR_COUNT],
}

/// One operator's subkeys, in the order of its peers.
pub(super) type Answer = (Epoch, [Subkey; OPERATOR_COUNT - 1]);

/// The latest answer of each operator.
#[derive(Default)]
pub(super) struct Answers([Option<Answer>; OPERATOR_COUNT]);

impl Answers {
    pub fn insert(&mut self, operator: OperatorId, answer: Answer) {
        self.0[operator.index()] = Some(answer);
    }

    pub fn list_operators(&self, min_epoch: Epoch) -> OperatorSet {
        let has_answered = |operator: &OperatorId| {
            self.0[operator.index()].is_some_and(|(epoch, _)| epoch >= min_epoch)
        };
        OperatorId::ALL.into_iter().filter(has_answered).collect()
    }

    fn get_subkey(&self, operator: OperatorId, epoch: Epoch, seat: OperatorId) -> Option<Subkey> {
        let (_, subkeys) = self.0[operator.index()].as_ref().filter(|answer| answer.0 == epoch)?;
        Some(subkeys[operator.peers().iter().position(|&peer| peer == seat)?])
    }

    /// Returns the set in which two operators agree on each subkey. It is true, and at least three
    /// operators have reached its epoch.
    pub fn find_confirmed_set(&self, epoch: Epoch) -> Option<SubkeySet> {
        let [Some(first), Some(second), Some(third), Some(fourth)] = OperatorId::ALL.map(|seat| {
            let [first, second, third] =
                seat.peers().map(|peer| self.get_subkey(peer, epoch, seat));
            first
                .filter(|_| first == second || first == third)
                .or(second.filter(|_| second == third))
        }) else {
            return None;
        };
        Some(SubkeySet { epoch, subkeys: [first, second, third, fourth] })
    }

    /// Returns the set of two operators that agree on the two subkeys that both know.
    fn combine_answers(&self, first: OperatorId, second: OperatorId) -> Option<SubkeySet> {
        let (epoch, _) = self.0[first.index()]?;
        let mut subkeys = [Subkey([0; _]); OPERATOR_COUNT];
        for seat in OperatorId::ALL {
            let [left, right] = [first, second].map(|source| self.get_subkey(source, epoch, seat));
            subkeys[seat.index()] = match seat {
                _ if seat == first => right?,
                _ if seat == second => left?,
                _ => left.filter(|_| left == right)?,
            };
        }
        Some(SubkeySet { epoch, subkeys })
    }

    /// Returns the distinct sets of all pairs of operators, in the latest epoch that has one. At most
    /// one of them is true, and one is if two honest operators have answered for that epoch.
    pub fn list_candidates(&self, min_epoch: Epoch) -> Vec<SubkeySet> {
        let mut candidates = Vec::new();
        for first in OperatorId::ALL {
            for &second in &OperatorId::ALL[..first.index()] {
                let set = self.combine_answers(first, second);
                candidates.extend(set.filter(|set| !candidates.contains(set)));
            }
        }
        let latest_epoch = candidates.iter().map(|set| set.epoch).fold(min_epoch, Ord::max);
        candidates.retain(|set| set.epoch == latest_epoch);
        candidates
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_subkey(seat: OperatorId, is_false: bool) -> Subkey {
        Subkey([seat.index() as u8 + 4 * u8::from(is_false); 32])
    }

    /// Tries each Byzantine seat, each subset of its subkeys as false, and each subset of answers.
    #[test]
    fn one_operator_can_neither_confirm_a_false_set_nor_hide_the_true_one() {
        let subkeys = OperatorId::ALL.map(|seat| create_subkey(seat, false));
        let true_set = SubkeySet { epoch: 0, subkeys };
        for (byzantine, case) in
            OperatorId::ALL.into_iter().flat_map(|seat| (0..256).map(move |case| (seat, case)))
        {
            let has_bit =
                |offset: usize, seat: OperatorId| case >> (offset + seat.index()) & 1 == 1;
            let mut answers = Answers::default();
            for operator in OperatorId::ALL.into_iter().filter(|&seat| has_bit(0, seat)) {
                let create = |seat| create_subkey(seat, operator == byzantine && has_bit(4, seat));
                answers.insert(operator, (0, operator.peers().map(create)));
            }
            let honest_count =
                byzantine.peers().into_iter().filter(|&seat| has_bit(0, seat)).count();
            let (confirmed, candidates) =
                (answers.find_confirmed_set(0), answers.list_candidates(0));
            assert!(
                confirmed.map_or(honest_count < 3, |set| set == true_set),
                "{byzantine} {case}"
            );
            assert!(honest_count < 2 || candidates.contains(&true_set), "{byzantine} {case}");
            assert!(candidates.len() <= 2, "{byzantine} {case}");
            assert!(
                candidates
                    .iter()
                    .all(|set| set.subkeys[byzantine.index()] == subkeys[byzantine.index()])
            );
        }
    }
}
