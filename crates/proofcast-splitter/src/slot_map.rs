//! Values by team slot.

use std::ops::{Index, IndexMut};

use proofcast_proto::Slot;

pub struct SlotMap<T> {
    values: Vec<Option<T>>,
    len: usize,
}

impl<T> Default for SlotMap<T> {
    fn default() -> Self {
        Self {
            values: Vec::new(),
            len: 0,
        }
    }
}

impl<T> SlotMap<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    /// Every slot that was ever occupied is below this count.
    pub fn slot_count(&self) -> usize {
        self.values.len()
    }

    pub fn get(&self, slot: Slot) -> Option<&T> {
        self.values.get(usize::from(slot.0))?.as_ref()
    }

    pub fn get_mut(&mut self, slot: Slot) -> Option<&mut T> {
        self.values.get_mut(usize::from(slot.0))?.as_mut()
    }

    pub fn insert(&mut self, slot: Slot, value: T) {
        let index = usize::from(slot.0);
        self.values
            .resize_with(self.values.len().max(index + 1), || None);
        self.len += usize::from(self.values[index].replace(value).is_none());
    }

    pub fn remove(&mut self, slot: Slot) -> Option<T> {
        let value = self.values.get_mut(usize::from(slot.0))?.take()?;
        self.len -= 1;
        Some(value)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Slot, &T)> {
        (self.values.iter().enumerate())
            .filter_map(|(index, value)| Some((Slot(index as u16), value.as_ref()?)))
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.values.iter().flatten()
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.values.iter_mut().flatten()
    }

    pub fn find_free_slot(&self) -> Slot {
        let index = self.values.iter().position(Option::is_none);
        Slot(index.unwrap_or(self.values.len()) as u16)
    }

    /// Returns the slot after `slot` in cyclic order, occupied or not.
    pub fn get_next_slot(&self, slot: Slot) -> Slot {
        Slot(((usize::from(slot.0) + 1) % self.values.len().max(1)) as u16)
    }
}

impl<T> Index<Slot> for SlotMap<T> {
    type Output = T;

    fn index(&self, slot: Slot) -> &T {
        self.get(slot).expect("an indexed slot is occupied")
    }
}

impl<T> IndexMut<Slot> for SlotMap<T> {
    fn index_mut(&mut self, slot: Slot) -> &mut T {
        self.get_mut(slot).expect("an indexed slot is occupied")
    }
}
