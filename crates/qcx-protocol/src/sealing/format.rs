//! The forms of a sealed request. All have one digest and one prefix, which the signature covers.
//! `docs/protocol.md` specifies them.
//!
//! ```text
//! prefix    = signature, header with one table entry, group, epoch, size, [predecessor], [4 key checks],
//!             commitment
//! sealed    = prefix, 0, ciphertext, 4 tags
//! opened    = prefix, 1, request key, 4 tags, content
//! void      = prefix, 2, ciphertext, 4 tags
//! content   = salt, index of the last part, part table, payloads
//! plaintext = content, 0x80, zeros
//! ```
//!
//! The size is that of the ciphertext, in 32-byte blocks. It is signed because whoever has decrypted a request can compute
//! tags for it, and could otherwise replay it with other padding.
//!
//! Clients send, and logs name, only the sealed form. Execution and history get one of the others.

use super::cipher::*;
use crate::codec::Reader;
use crate::request::MAX_REQUEST_BYTES;
use crate::request_buffer::REQUEST_DOMAIN;
use crate::request_format::{
    ACCOUNT_INDEX, DECLARATION_MASK, Flags, PART_COUNT_INDEX, PartSummaries, SIGNATURE_BYTES,
    parse_part_table,
};
use crate::*;

pub(super) const SEALED_FLAG: u8 = 0x08;
pub(super) const SHARD_FLAG: u8 = 0x10;
pub(super) const KEY_CHECKS_FLAG: u8 = 0x20;
pub(super) const PREDECESSOR_FLAG: u8 = 0x40;
/// Of the classes, only `Cancellation` and `Ordinary` lack this bit.
const UNSEALABLE_CLASS_BIT: u8 = 0b10;
pub(super) const SALT_BYTES: usize = 16;
pub(super) const PADDING_MARKER: u8 = 0x80;
/// Leaves room for the longest prefix and the other fields of any form.
pub const MAX_PLAINTEXT_BYTES: usize = MAX_REQUEST_BYTES - 512;

pub(super) const SEALED_FORM: u8 = 0;
const OPENED_FORM: u8 = 1;
const VOID_FORM: u8 = 2;

/// One word for each seat.
pub(super) type SeatWords = [[u8; WORD_BYTES]; OPERATOR_COUNT];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SealState {
    /// As its client sent it.
    Sealed = 1,
    /// Decrypted. It has the parts of its plaintext.
    Opened = 2,
    /// It is ineligible, or its plaintext is invalid. It has no effect and leaves no record.
    Void = 3,
}

/// The visible fields that only a sealed request has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seal {
    /// No other group decrypts the request.
    pub group: GroupId,
    /// Selects the master keys.
    pub epoch: Epoch,
    /// Whether the header has the shard of the only part. Otherwise it has any shard of the group.
    pub is_shard_declared: bool,
    pub state: SealState,
}

/// The fields of any form.
pub(super) struct Layout<'a> {
    pub seal: Seal,
    pub prefix: &'a [u8],
    predecessor: Option<&'a [u8; size_of::<RequestKey>()]>,
    pub key_checks: Option<&'a SeatWords>,
    pub commitment: &'a [u8; 32],
    /// Only the opened form has it.
    pub request_key: Option<Word>,
    pub tags: &'a SeatWords,
    /// The content of the opened form, and otherwise the ciphertext.
    pub text: &'a [u8],
    pub ciphertext_size: usize,
}

/// `bytes` must have the current request format.
#[inline]
pub(crate) fn has_seal(bytes: &[u8]) -> bool {
    let optional_bits =
        DECLARATION_MASK & !UNSEALABLE_CLASS_BIT | SHARD_FLAG | KEY_CHECKS_FLAG | PREDECESSOR_FLAG;
    bytes[SIGNATURE_BYTES] & !optional_bits == SEALED_FLAG
}

fn read_reference<'a, T: zerocopy::FromBytes + zerocopy::KnownLayout + zerocopy::Immutable>(
    reader: &mut Reader<'a>,
) -> Option<&'a T> {
    let (value, remainder) = T::ref_from_prefix(reader.0).ok()?;
    reader.0 = remainder;
    Some(value)
}

impl<'a> Layout<'a> {
    /// `bytes` must have a well-formed header for which `has_seal` holds.
    fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (flags, mut reader) = (bytes[SIGNATURE_BYTES], Reader(&bytes[ACCOUNT_INDEX..]));
        let (_, _, _, group, epoch): (AccountId, ShardId, u8, _, _) = reader.read_value().ok()?;
        let ciphertext_size = usize::from(reader.read_value::<u16>().ok()?) * KEYSTREAM_BLOCK_BYTES;
        let predecessor =
            if flags & PREDECESSOR_FLAG == 0 { None } else { Some(read_reference(&mut reader)?) };
        let key_checks =
            if flags & KEY_CHECKS_FLAG == 0 { None } else { Some(read_reference(&mut reader)?) };
        let commitment = read_reference(&mut reader)?;
        let prefix = &bytes[..bytes.len() - reader.0.len()];
        let &form: &u8 = read_reference(&mut reader)?;
        let request_key = match form {
            OPENED_FORM => Some(Word::from_le_bytes(reader.read_array().ok()?)),
            _ => None,
        };
        let tags = if form == OPENED_FORM {
            read_reference(&mut reader).filter(|_| reader.0.len() < ciphertext_size)?
        } else {
            let (ciphertext, tags) = reader.0.split_at_checked(ciphertext_size)?;
            reader.0 = ciphertext;
            zerocopy::FromBytes::ref_from_bytes(tags).ok()?
        };
        let state = match form {
            SEALED_FORM => SealState::Sealed,
            OPENED_FORM => SealState::Opened,
            VOID_FORM => SealState::Void,
            _ => return None,
        };
        let is_valid =
            bytes[PART_COUNT_INDEX] == 0 && (1..=MAX_PLAINTEXT_BYTES).contains(&ciphertext_size);
        let seal = Seal { group, epoch, is_shard_declared: flags & SHARD_FLAG != 0, state };
        let text = reader.0;
        is_valid.then_some(Self {
            seal,
            prefix,
            predecessor,
            key_checks,
            commitment,
            request_key,
            tags,
            text,
            ciphertext_size,
        })
    }

    fn encode_sealed(&self) -> Vec<u8> {
        let mut bytes = [self.prefix, &[SEALED_FORM], self.text].concat();
        if let Some(key) = self.request_key {
            let start = self.prefix.len() + 1;
            bytes.push(PADDING_MARKER);
            bytes.resize(start + self.ciphertext_size, 0);
            let input = (key, self.commitment, self.ciphertext_size);
            apply_keystreams(std::iter::once(input), &mut bytes[start..]);
        }
        bytes.extend(self.tags.as_flattened());
        bytes
    }

    /// Replaces `bytes`. This must be the layout of the sealed form.
    pub fn encode_opened(&self, request_key: Word, content: &[u8], bytes: &mut Vec<u8>) {
        let key = request_key.to_le_bytes();
        bytes.clear();
        for field in [self.prefix, &[OPENED_FORM], &key, self.tags.as_flattened(), content] {
            bytes.extend_from_slice(field);
        }
    }

    /// Like `encode_opened`.
    pub fn encode_void(&self, bytes: &mut Vec<u8>) {
        bytes.clear();
        for field in [self.prefix, &[VOID_FORM], self.text, self.tags.as_flattened()] {
            bytes.extend_from_slice(field);
        }
    }
}

/// Checks the seal of `bytes`, whose header gave `summaries`. For the opened form, replaces those with
/// the parts of the content, which must obey the header's declarations.
pub(crate) fn parse_seal(
    bytes: &[u8],
    summaries: &mut PartSummaries,
) -> Result<Flags, RequestError> {
    let Layout { seal, text, .. } = Layout::parse(bytes).ok_or(RequestError::MalformedSeal)?;
    if seal.state == SealState::Opened {
        let declared = summaries.pop().expect("a seal has one table entry");
        let mut reader = Reader(text);
        let [_salt @ .., last_part_index] = reader.read_array::<{ SALT_BYTES + 1 }>()?;
        parse_part_table(bytes, reader, last_part_index, summaries)?;
        let event_count: usize = summaries.iter().map(|part| usize::from(part.event_count)).sum();
        if event_count != usize::from(declared.event_count)
            || (seal.is_shard_declared && summaries.iter().any(|part| part.shard != declared.shard))
        {
            return Err(RequestError::MalformedSeal);
        }
    }
    Ok(Flags::from_seal(bytes[SIGNATURE_BYTES], seal.state))
}

/// Returns the digest of the sealed form of `bytes`, which have passed `parse_seal`. An opened form
/// must match its commitment, so no digest has two contents.
pub(crate) fn compute_sealed_digest(bytes: &[u8]) -> Result<Digest, RequestError> {
    let layout = Layout::parse(bytes).filter(|layout| {
        layout.seal.state != SealState::Opened
            || COMMITMENT_DOMAIN.hash_padded_bytes(layout.text).0 == *layout.commitment
    });
    Ok(REQUEST_DOMAIN.hash_bytes(&layout.ok_or(RequestError::MalformedSeal)?.encode_sealed()))
}

impl SignedRequest {
    /// `None` for a request that was not sealed.
    #[inline]
    pub fn seal_state(&self) -> Option<SealState> {
        self.0.get_metadata().flags.seal_state()
    }

    /// Whether its parts are those that its client wrote: it was not sealed, or it is opened.
    #[inline]
    pub fn is_readable(&self) -> bool {
        matches!(self.seal_state(), None | Some(SealState::Opened))
    }

    /// Whether it has a form that only a replica creates.
    #[inline]
    pub fn has_seal_verdict(&self) -> bool {
        matches!(self.seal_state(), Some(SealState::Opened | SealState::Void))
    }

    pub fn get_seal(&self) -> Option<Seal> {
        self.get_layout().map(|layout| layout.seal)
    }

    /// The request before which the merge does not sequence this one, unless it is missing for too long.
    #[inline]
    pub fn get_predecessor(&self) -> Option<RequestKey> {
        self.seal_state().filter(|_| self.as_bytes()[SIGNATURE_BYTES] & PREDECESSOR_FLAG != 0)?;
        self.get_layout()?.predecessor.map(|&bytes| zerocopy::transmute!(bytes))
    }

    /// Prefetches the first line that `get_predecessor` reads.
    #[inline]
    pub fn prefetch_seal(&self) {
        if self.seal_state().is_some() {
            prefetch::prefetch(&self.as_bytes()[SIGNATURE_BYTES]);
        }
    }

    /// Returns the request as its client sent it.
    pub fn into_original(self) -> Self {
        match self.get_layout().filter(|_| self.has_seal_verdict()) {
            Some(layout) => Self::from_bytes(&layout.encode_sealed()).expect("every form has one"),
            None => self,
        }
    }

    #[inline]
    pub(crate) fn get_seal_prefix(&self) -> Option<&[u8]> {
        self.get_layout().map(|layout| layout.prefix)
    }

    #[inline]
    pub(super) fn get_layout(&self) -> Option<Layout<'_>> {
        self.seal_state().map(|_| Layout::parse(self.as_bytes()).expect("the seal was parsed"))
    }
}
