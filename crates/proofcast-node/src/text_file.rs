//! Reads the small text files that people write and copy.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::path::Path;

/// Far above any config, key or link, and small enough to refuse a video file at once.
const MAX_FILE_SIZE: usize = 1024 * 1024;

/// Returns the text of the file without a byte order mark. The file is UTF-8, or UTF-16 with such a
/// mark, as Windows PowerShell writes it.
pub fn read_text_file(path: &Path) -> io::Result<String> {
    let mut bytes = Vec::new();
    (File::open(path)?.take(MAX_FILE_SIZE as u64 + 1)).read_to_end(&mut bytes)?;
    if bytes.len() > MAX_FILE_SIZE {
        let cause = format!("the file has more than {MAX_FILE_SIZE} bytes");
        return Err(io::Error::new(ErrorKind::FileTooLarge, cause));
    }
    let text = match bytes.as_chunks() {
        ([[0xff, 0xfe], units @ ..], []) => decode_utf16(units, u16::from_le_bytes)?,
        ([[0xfe, 0xff], units @ ..], []) => decode_utf16(units, u16::from_be_bytes)?,
        _ => io::read_to_string(&bytes[..])?,
    };
    Ok(strip_byte_order_mark(&text).to_owned())
}

pub(crate) fn strip_byte_order_mark(text: &str) -> &str {
    text.trim_start_matches('\u{feff}')
}

fn decode_utf16(units: &[[u8; 2]], decode_unit: fn([u8; 2]) -> u16) -> io::Result<String> {
    char::decode_utf16(units.iter().copied().map(decode_unit))
        .collect::<Result<_, _>>()
        .map_err(|cause| io::Error::new(ErrorKind::InvalidData, cause))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_encoding_with_a_byte_order_mark_reads_like_plain_text() {
        let (file, text) = (tempfile::NamedTempFile::new().unwrap(), "\u{feff}café\r\n");
        let encodings = [u16::to_le_bytes, u16::to_be_bytes]
            .map(|encode_unit| Vec::from_iter(text.encode_utf16().flat_map(encode_unit)));
        for bytes in encodings.into_iter().chain([text.into()]) {
            std::fs::write(&file, bytes).unwrap();
            assert_eq!(read_text_file(file.path()).unwrap(), "café\r\n");
        }
    }
}
