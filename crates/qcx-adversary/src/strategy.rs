//! The named adversaries, and the attacks that each combines.

use crate::VICTIM_ACCOUNT;
use crate::forgery::*;
use crate::ordering::*;
use clap::ValueEnum;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Strategy {
    /// Follows the protocol: the baseline of measurements
    Honest,
    /// Delays each proposal until just before the adaptive view timeout
    SlowLeader,
    /// Delays each proposal by just less than causes complaints
    SlowBelowThreshold,
    /// Proposes promptly, except for a stall of a few view durations every 300 ms
    SlowIntermittent,
    /// Proposes promptly, without any peer's new segments
    StaleCut,
    /// Omits one honest log and its own watermark, so its blocks sequence nothing
    OmitLog,
    /// Logs even accounts at time 0 and odd ones never, with the largest watermark, and omits a log
    Reorder,
    /// Like reorder, and signs an order of its own for each request of account 1
    Race,
    /// Neither logs nor fetches the requests of account 1
    Censor,
    /// Neither logs nor fetches requests that contain a cancellation
    CensorCancels,
    /// Sends two versions of proposals, votes and segments to every peer
    Equivocate,
    /// Sends one version of proposals, votes and segments to one peer and another to the rest
    EquivocateSplit,
    /// Times out the view before its own, and proposes on that view's parent
    ForkTail,
    /// Withholds its proposal and its vote from the next leader, and serves and certifies nothing
    WithholdProposal,
    /// Lets every replica but the next leader form its view's QC, and serves and certifies nothing
    WithholdQuorum,
    /// Sends order votes and segments to one peer only, so the others fetch its compact proposals
    WithholdOrderVotes,
    /// Complains about one honest leader, and gives only that leader requests and no proposals
    FrameLeader,
    /// Like slow-leader, and makes one peer relay its invalid signatures to the others
    FrameRelay,
    /// Complains about one peer, and makes only that peer relay 256,000 events/s to the others
    FrameRelayQuota,
    /// Sends validly signed segments, votes, timeouts, fetches and requests that serve no purpose
    Flood,
    /// Logs and proposes 256,000 events/s of its own, in large requests
    InflateBlocks,
    /// Like inflate-blocks through one peer, which exhausts that peer's quota. Withholds its watermark
    DrainRelayQuota,
    /// Logs 32,000 requests/s of its own. One in 16 is invalid, so every batch verification fails
    FailBatches,
    /// All forge-* strategies together
    Forge,
    /// Logs altered copies of clients' requests
    ForgeOrders,
    /// Like forge-orders, with timestamps an hour ahead, so that a second log cannot sequence them
    ForgePostdated,
    /// Like forge-orders, and attests every logged request without verifying it
    ForgeAttestations,
    /// Signs and proves false outcomes
    ForgeOutcomes,
    /// Signs false read answers, and denies that history holds anything
    ForgeReads,
    /// Claims heights and times far in the future
    ForgeHeights,
    /// Serves false checkpoints, blocks and history to a peer that catches up
    ForgeSnapshots,
    /// Sends no outcomes or makers' fills to clients, and no header signatures to peers
    WithholdReceipts,
    /// Sends attestations to one peer only
    WithholdAttestations,
    /// Reorders, and sends no decryption shares and no order votes
    WithholdShares,
    /// Reorders, and logs half of all requests at time 0, ahead of the requests that they wait for
    SplitChains,
    /// Logs half of the requests, so that each is relayed before its predecessor arrives
    OmitPredecessors,
    /// Tells one peer that every sealed request is void, and sends the others random shares
    FalseShares,
    /// Logs copies of the sealed requests of account 1, with a false signature or one false tag
    CopyCiphertexts,
    /// Logs the sealed requests of account 1 just before they expire
    DelayUntilExpiry,
    /// Gives clients one false subkey, and logs the requests of account 1 with that tag repaired
    FalseSubkeys,
    /// In a simulation, a client seals under a false key, whose share only one peer gets
    ClientFalseKeys,
    /// Reorders. In a simulation, a client sends one honest replica a tag that only the others can check
    ClientWrongTags,
    /// In a simulation, it logs a client's requests that are sealed for another group
    ClientOtherGroup,
    /// Reorders. In a simulation, a client sends each replica different content under one order ID
    ClientConflictingContent,
    /// Complains about an honest leader. In a simulation, a client sends only to that leader
    ClientOneReplica,
    /// Complains about an honest leader. In a simulation, a client sends to all but that leader
    ClientThreeReplicas,
    /// Reorders. In a simulation, a client hides invalid signatures among valid ones
    ClientBadSignatures,
    /// Attests everything. In a simulation, an established account sends invalid signatures
    ClientDeferredForgeries,
    /// The same, but the account sends only to one honest replica
    ClientDeferredForgeriesToOne,
    /// Reorders. In a simulation, a client sends requests early and holds them back with `after`
    ClientWaitingRequest,
}

/// Parsed from `all` or from comma-separated names.
#[derive(Clone, Debug)]
pub struct StrategySet(pub Vec<Strategy>);

impl std::str::FromStr for StrategySet {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let all = Strategy::value_variants();
        if text == "all" {
            return Ok(Self(all.to_vec()));
        }
        let strategies = text.split(',').map(|name| ValueEnum::from_str(name, true));
        strategies.collect::<Result<_, _>>().map(Self).map_err(|error| {
            let names: Vec<_> = all.iter().map(Strategy::to_string).collect();
            format!("{error}; expected all, or any of {}", names.join(", "))
        })
    }
}

impl std::fmt::Display for Strategy {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(self.to_possible_value().expect("no variant is skipped").get_name())
    }
}

impl Strategy {
    /// The wrappers of the ordering stage, innermost first.
    pub(crate) fn create_attacks(self) -> Vec<Box<dyn Attack>> {
        macro_rules! box_all {
            ($($attack:expr),*) => { vec![$(Box::new($attack)),*] };
        }
        match self {
            Self::SlowLeader => box_all![SlowLeader::BelowTimeout],
            Self::SlowBelowThreshold => box_all![SlowLeader::BelowThreshold],
            Self::SlowIntermittent => box_all![SlowLeader::Intermittent],
            Self::StaleCut => box_all![OmittedLogs::All],
            Self::OmitLog => box_all![OmittedLogs::Victim, FalseLog::new(withhold_watermark)],
            Self::Reorder
            | Self::ClientConflictingContent
            | Self::ClientBadSignatures
            | Self::ClientWrongTags
            | Self::ClientWaitingRequest => {
                box_all![OmittedLogs::Victim, FalseLog::new(favor_colluding_accounts)]
            }
            Self::Race => {
                box_all![
                    OmittedLogs::Victim,
                    FalseLog::new(favor_colluding_accounts),
                    Injection::Racing
                ]
            }
            Self::Censor => box_all![Censorship(|request| request.account == VICTIM_ACCOUNT)],
            Self::CensorCancels => box_all![Censorship(|request| {
                (request.decode_parts())
                    .any(|part| part.events.iter().any(|event| event.action.is_cancellation()))
            })],
            Self::Equivocate => box_all![Equivocation::BothToAll],
            Self::EquivocateSplit => box_all![Equivocation::Split],
            Self::ForkTail => box_all![TailFork::default()],
            Self::WithholdProposal => box_all![PartialDelivery::new(Withheld::Proposal)],
            Self::WithholdQuorum => box_all![PartialDelivery::new(Withheld::Quorum)],
            Self::WithholdOrderVotes => {
                box_all![PartialDelivery::new(Withheld::OrderVotesAndSegments)]
            }
            Self::FrameLeader => box_all![
                FalseLog::new(accuse_victim),
                Injection::Periodic { request_count: 1, event_count: 1 },
                PartialDelivery::new(Withheld::ProposalAndRequests)
            ],
            Self::Flood => box_all![
                FalseLog::new(add_expired_entries),
                Injection::Periodic { request_count: 4, event_count: 1 },
                MessageFlood::default()
            ],
            Self::InflateBlocks => {
                box_all![Injection::Periodic { request_count: 1, event_count: 128 }]
            }
            Self::FrameRelay => box_all![
                Injection::Invalid { request_count: 1 },
                PartialDelivery::new(Withheld::Segments),
                SlowLeader::BelowTimeout
            ],
            Self::FrameRelayQuota => box_all![
                PartialDelivery::new(Withheld::ProposedLog),
                FalseLog::new(accuse_victim),
                Injection::Periodic { request_count: 1, event_count: 128 },
                PartialDelivery::new(Withheld::Segments)
            ],
            Self::DrainRelayQuota => box_all![
                FalseLog::new(withhold_watermark),
                Injection::Periodic { request_count: 1, event_count: 128 },
                PartialDelivery::new(Withheld::Segments)
            ],
            Self::FailBatches => box_all![Injection::Invalid { request_count: 16 }],
            Self::ForgeOrders => box_all![Injection::Forged],
            Self::ForgePostdated => box_all![FalseLog::new(postdate_entries), Injection::Forged],
            Self::Forge => box_all![Injection::Forged, FalseAttestation],
            // The victim relays the forgeries, so the other peers see two holders and do not verify.
            Self::ForgeAttestations => box_all![
                Injection::Forged,
                FalseAttestation,
                PartialDelivery::new(Withheld::Requests)
            ],
            Self::ClientDeferredForgeries | Self::ClientDeferredForgeriesToOne => {
                box_all![FalseAttestation]
            }
            Self::ClientOneReplica | Self::ClientThreeReplicas => {
                box_all![FalseLog::new(accuse_victim)]
            }
            Self::WithholdShares => box_all![
                OmittedLogs::Victim,
                FalseLog::new(favor_colluding_accounts),
                FalseShares::Withheld
            ],
            Self::OmitPredecessors => box_all![FalseLog::new(omit_predecessors)],
            Self::SplitChains => box_all![OmittedLogs::Victim, FalseLog::new(split_chains)],
            Self::FalseShares => box_all![FalseShares::Objections],
            Self::CopyCiphertexts => box_all![SealCopies::Altered],
            Self::DelayUntilExpiry => box_all![DelayUntilExpiry::default()],
            Self::FalseSubkeys => box_all![SealCopies::Repaired(None)],
            Self::ClientFalseKeys => box_all![FalseShares::FalseKeys(Default::default())],
            Self::ClientOtherGroup => box_all![ForwardedRequests],
            _ => Vec::new(),
        }
    }

    pub(crate) fn list_forgeries(self) -> &'static [Forgery] {
        match self {
            Self::Forge => &[forge_outcomes, forge_reads, forge_heights, forge_snapshots],
            Self::ForgeOutcomes => &[forge_outcomes],
            Self::ForgeReads => &[forge_reads],
            Self::ForgeHeights => &[forge_heights],
            Self::ForgeSnapshots => &[forge_snapshots],
            Self::WithholdReceipts | Self::WithholdProposal | Self::WithholdQuorum => {
                &[withhold_receipts]
            }
            Self::WithholdAttestations => &[withhold_attestations],
            _ => &[],
        }
    }
}
