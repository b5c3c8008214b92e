//! Reads the small text files that people write and copy.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::path::Path;

/// Far above any config, key or link, and small enough to refuse a video file at once.
const MAX_FILE_SIZE: usize = 1024 * 1024;

/// Returns the UTF-8 text of the file without a byte order mark.
pub fn read_text_file(path: &Path) -> io::Result<String> {
    let text = io::read_to_string(File::open(path)?.take(MAX_FILE_SIZE as u64 + 1))?;
    if text.len() > MAX_FILE_SIZE {
        let cause = format!("the file has more than {MAX_FILE_SIZE} bytes");
        return Err(io::Error::new(ErrorKind::FileTooLarge, cause));
    }
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}
