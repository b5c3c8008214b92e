//! What neighbors tell each other so that stripes are pushed. A stripe is all that one member relays,
//! and has the slot of that relay as its number.

use serde::{Deserialize, Serialize};

use crate::Slot;

/// It replaces the sender's previous one, except for an `offer` of `None`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RouteSignal {
    pub offer: Option<StripeOffer>,
    /// The stripes that the recipient is to push to the sender.
    pub subscriptions: StripeSet,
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
pub struct DistanceVector(Vec<u8>);

impl RouteSignal {
    pub(super) fn estimate_size(&self) -> usize {
        self.subscriptions.0.len()
            + (self.offer.as_ref()).map_or(0, |offer| offer.distances.0.len())
    }
}

impl StripeSet {
    pub fn contains(&self, stripe: Slot) -> bool {
        let index = usize::from(stripe.0);
        (self.0.get(index / 8)).is_some_and(|byte| byte >> (index % 8) & 1 != 0)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Yields the stripes in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = Slot> {
        let bit_count = u16::try_from(self.0.len() * 8).unwrap_or(u16::MAX);
        (0..bit_count).map(Slot).filter(|slot| self.contains(*slot))
    }
}

impl FromIterator<Slot> for StripeSet {
    fn from_iter<T: IntoIterator<Item = Slot>>(stripes: T) -> Self {
        let mut bytes = Vec::new();
        for index in stripes.into_iter().map(|slot| usize::from(slot.0)) {
            bytes.resize(bytes.len().max(index / 8 + 1), 0);
            bytes[index / 8] |= 1 << (index % 8);
        }
        Self(bytes)
    }
}

impl DistanceVector {
    /// A longer route counts as none, which ends a routing loop.
    pub const MAX_DISTANCE: u8 = 15;

    /// Returns `None` if the sender has no route. A distance is at least 1.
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
