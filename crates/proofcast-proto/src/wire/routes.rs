//! What neighbors tell each other so that stripes are pushed. A stripe is all that one member relays,
//! and has the slot of that relay as its number.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Slot, iterate_mask};

/// It replaces the sender's previous one, except for an `offer` of `None`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RouteSignal {
    pub offer: Option<StripeOffer>,
    /// The stripes that the recipient is to push to the sender.
    pub subscriptions: StripeSet,
    /// Whether the recipient is to leave the sender out of its own bursts.
    pub declines_bursts: bool,
}

/// The stripes that the sender can push to the recipient.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StripeOffer {
    /// How many of all stripes the recipient may subscribe to, in percent.
    pub percent: u8,
    pub distances: DistanceVector,
}

/// One bit for each stripe.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StripeSet(Vec<u8>);

/// Four bits for each stripe: the sum of the costs of the members that forward it, the sender included.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DistanceVector(Bytes);

impl RouteSignal {
    pub(super) fn estimate_size(&self) -> usize {
        self.subscriptions.0.len()
            + (self.offer.as_ref()).map_or(0, |offer| offer.distances.0.len())
    }
}

impl StripeSet {
    #[inline]
    pub fn contains(&self, stripe: Slot) -> bool {
        let index = usize::from(stripe.0);
        (self.0.get(index / 8)).is_some_and(|byte| byte >> (index % 8) & 1 != 0)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn count_stripes(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    pub fn insert_stripe(&mut self, stripe: Slot) {
        let index = usize::from(stripe.0);
        if index / 8 >= self.0.len() {
            self.0.resize(index / 8 + 1, 0);
        }
        self.0[index / 8] |= 1 << (index % 8);
    }

    /// Yields the stripes in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = Slot> {
        let first_slots = (0..=u16::MAX).step_by(8);
        (self.0.iter().zip(first_slots)).flat_map(|(byte, first)| {
            iterate_mask((*byte).into()).map(move |index| Slot(first + index as u16))
        })
    }

    /// Returns the first `max_count` stripes.
    pub fn take_prefix(&self, max_count: usize) -> Self {
        match self.count_stripes() <= max_count {
            true => self.clone(),
            false => self.iter().take(max_count).collect(),
        }
    }
}

impl FromIterator<Slot> for StripeSet {
    fn from_iter<T: IntoIterator<Item = Slot>>(stripes: T) -> Self {
        let mut set = Self::default();
        stripes
            .into_iter()
            .for_each(|stripe| set.insert_stripe(stripe));
        set
    }
}

impl DistanceVector {
    /// A longer route counts as none, which ends a routing loop.
    pub const MAX_DISTANCE: u8 = 15;

    /// Returns a vector that has a route, of no particular distance, wherever one of `vectors` has one.
    pub fn merge_routes<'a>(vectors: impl Iterator<Item = &'a Self>) -> Self {
        let mut bytes = Vec::new();
        for vector in vectors {
            bytes.resize(bytes.len().max(vector.0.len()), 0);
            (bytes.iter_mut().zip(&vector.0[..])).for_each(|(merged, byte)| *merged |= byte);
        }
        Self(bytes.into())
    }

    /// Returns `None` if the sender has no route. A distance is at least 1.
    #[inline]
    pub fn get_distance(&self, stripe: Slot) -> Option<u8> {
        let index = usize::from(stripe.0);
        Some(self.0.get(index / 2)? >> (index % 2 * 4) & 0xf).filter(|distance| *distance > 0)
    }
}

/// Takes the distances in the order of their stripes.
impl FromIterator<Option<u8>> for DistanceVector {
    fn from_iter<T: IntoIterator<Item = Option<u8>>>(distances: T) -> Self {
        let nibbles = Vec::from_iter(distances.into_iter().map(|distance| {
            (distance.filter(|distance| *distance <= Self::MAX_DISTANCE)).unwrap_or(0)
        }));
        let pack = |pair: &[u8]| pair[0] | pair.get(1).unwrap_or(&0) << 4;
        Self(nibbles.chunks(2).map(pack).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn set_holds_exactly_its_stripes() {
        let stripes = [0, 7, 8, 999].map(Slot);
        let set = StripeSet::from_iter(stripes);
        assert_eq!(Vec::from_iter(set.iter()), stripes);
        assert!(!set.contains(Slot(u16::MAX)));
    }

    #[test]
    fn distance_beyond_the_maximum_or_the_vector_is_no_route() {
        let vector = DistanceVector::from_iter([Some(1), None, Some(16), Some(15), Some(2)]);
        assert_eq!(
            Vec::from_iter((0..7).map(|index| vector.get_distance(Slot(index)))),
            [Some(1), None, None, Some(15), Some(2), None, None]
        );
    }
}
