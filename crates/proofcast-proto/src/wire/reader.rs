//! Bounds-checked reading of fixed big-endian layouts.

/// Bytes that do not follow their format.
#[derive(Clone, Copy, Debug, thiserror::Error, PartialEq, Eq)]
#[error("{0}")]
pub struct Malformed(pub(crate) &'static str);

const TRUNCATED: Malformed = Malformed("the data is truncated");

pub(crate) struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    /// Runs `read` and fails unless it consumes all of `bytes`.
    pub fn read_all<T>(
        bytes: &'a [u8],
        read: impl FnOnce(&mut Self) -> Result<T, Malformed>,
    ) -> Result<T, Malformed> {
        let mut reader = Self(bytes);
        let value = read(&mut reader)?;
        if reader.0.is_empty() {
            Ok(value)
        } else {
            Err(Malformed("the data has trailing bytes"))
        }
    }

    pub fn read_bytes(&mut self, count: usize) -> Result<&'a [u8], Malformed> {
        self.0.split_off(..count).ok_or(TRUNCATED)
    }

    pub fn read_remainder(&mut self) -> &'a [u8] {
        std::mem::take(&mut self.0)
    }

    pub fn read_array<const SIZE: usize>(&mut self) -> Result<[u8; SIZE], Malformed> {
        self.read_bytes(SIZE)?.try_into().map_err(|_| TRUNCATED)
    }

    pub fn read_u8(&mut self) -> Result<u8, Malformed> {
        self.read_array().map(u8::from_be_bytes)
    }

    pub fn read_u16(&mut self) -> Result<u16, Malformed> {
        self.read_array().map(u16::from_be_bytes)
    }

    pub fn read_u32(&mut self) -> Result<u32, Malformed> {
        self.read_array().map(u32::from_be_bytes)
    }

    pub fn read_u64(&mut self) -> Result<u64, Malformed> {
        self.read_array().map(u64::from_be_bytes)
    }
}
