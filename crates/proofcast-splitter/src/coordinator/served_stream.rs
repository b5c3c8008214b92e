//! What a splitter serves of each rendition.

use proofcast_proto::{
    Catalog, DeliveryParameters, MAX_RENDITION_COUNT, PerRendition, RenditionIndex, RevocationList,
};

use crate::block_archive::BlockArchive;
use crate::served_epoch::ServedEpoch;

/// More sealers do not follow each other within a play deadline.
const MAX_PREVIOUS_EPOCH_COUNT: usize = 3;

pub struct ServedStream {
    epochs: PerRendition<Option<ServedEpoch>>,
    /// The last epochs before those, oldest first.
    previous_epochs: PerRendition<Vec<ServedEpoch>>,
    pub blocks: PerRendition<BlockArchive>,
}

impl ServedStream {
    pub fn new(delivery: DeliveryParameters) -> Self {
        Self {
            epochs: PerRendition::from_fn(MAX_RENDITION_COUNT, |_| None),
            previous_epochs: PerRendition::from_fn(MAX_RENDITION_COUNT, |_| Vec::new()),
            blocks: PerRendition::from_fn(MAX_RENDITION_COUNT, |_| BlockArchive::new(delivery)),
        }
    }

    /// The lowest rendition's epoch, whose number and lineage the others share. `None` until all that its
    /// catalog lists have had one.
    pub fn epoch(&self) -> Option<&ServedEpoch> {
        let lowest = self.get_epoch(RenditionIndex::LOWEST)?;
        let mut indices = lowest.catalog().renditions.iter().map(|(index, _)| index);
        indices
            .all(|index| self.get_epoch(index).is_some())
            .then_some(lowest)
    }

    pub fn catalog(&self) -> Option<&Catalog> {
        Some(self.get_epoch(RenditionIndex::LOWEST)?.catalog())
    }

    pub fn get_epoch(&self, rendition: RenditionIndex) -> Option<&ServedEpoch> {
        self.epochs.get(rendition)?.as_ref()
    }

    pub fn get_epoch_mut(&mut self, rendition: RenditionIndex) -> Option<&mut ServedEpoch> {
        self.epochs.get_mut(rendition)?.as_mut()
    }

    /// Yields the current epoch, after the earlier ones whose blocks are still archived. A viewer that has
    /// missed the start of one of them would skip its media.
    pub fn list_recent_epochs<'a>(
        &'a self,
        rendition: RenditionIndex,
        revocations: &'a RevocationList,
    ) -> impl Iterator<Item = &'a ServedEpoch> {
        let previous = self.previous_epochs[rendition]
            .iter()
            .filter(move |served| {
                let mut blocks = self.blocks[rendition].list_blocks(served.epoch().number());
                blocks.next().is_some()
                    && !revocations.contains_key(served.epoch().certificate().splitter.subject)
            });
        previous.chain(self.get_epoch(rendition))
    }

    /// Returns `convert` of each rendition's epoch.
    pub fn map_epochs<T>(&self, convert: impl Fn(&ServedEpoch) -> T) -> PerRendition<Option<T>> {
        (self
            .epochs
            .values()
            .map(|served| served.as_ref().map(&convert)))
        .collect()
    }

    /// It also drops the renditions that the sealer of `served` lacks.
    pub fn insert_epoch(&mut self, served: ServedEpoch) {
        let rendition = served.epoch().certificate().rendition();
        let rendition_count = served.catalog().renditions.rendition_count();
        (self.epochs.values_mut().skip(rendition_count)).for_each(|epoch| *epoch = None);
        let (previous_epochs, lineage) = (&mut self.previous_epochs[rendition], served.lineage());
        previous_epochs.extend(self.epochs[rendition].replace(served));
        previous_epochs.retain(|previous| previous.lineage() == lineage);
        previous_epochs.drain(
            ..previous_epochs
                .len()
                .saturating_sub(MAX_PREVIOUS_EPOCH_COUNT),
        );
    }
}
