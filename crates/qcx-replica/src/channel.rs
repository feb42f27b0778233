//! Divides the groups into channels. The groups of a channel share two threads, and their
//! connections to each peer node. All nodes must agree, so this is part of the peer protocol.

use qcx_protocol::GroupId;

pub(crate) const CHANNEL_COUNT: u16 = 4;

/// The XOR of the base-4 digits, which balances consecutive groups and every 2nd, 4th or 8th.
pub(crate) fn select_channel(group: GroupId) -> u16 {
    (0..u16::BITS)
        .step_by(2)
        .fold(0, |channel, shift| channel ^ ((group.0 >> shift) % CHANNEL_COUNT))
}

/// Returns the groups of each channel that has any, in the order of `groups`.
pub fn divide_into_channels(groups: &[GroupId]) -> Vec<Vec<GroupId>> {
    let mut channels = std::collections::BTreeMap::<_, Vec<_>>::new();
    for &group in groups {
        channels.entry(select_channel(group)).or_default().push(group);
    }
    channels.into_values().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn consecutive_and_strided_groups_are_balanced() {
        for stride in [1, 2, 4, 8, 16] {
            let groups = Vec::from_iter((0..64).step_by(stride).map(GroupId));
            let sizes = Vec::from_iter(divide_into_channels(&groups).iter().map(Vec::len));
            assert_eq!(sizes, [16 / stride; 4], "stride {stride}");
        }
    }
}
