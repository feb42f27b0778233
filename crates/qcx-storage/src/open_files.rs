//! Keeps files open between reads, because opening one costs more than reading a cached page.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

const MAX_OPEN_FILE_COUNT: usize = 64;

/// Handles by the heights that their files cover.
pub(crate) struct OpenFiles<T>(BTreeMap<(u64, u64), T>);

impl<T: Clone> OpenFiles<T> {
    pub fn new() -> Self {
        Self(BTreeMap::new())
    }

    /// At the limit, it closes the file with the lowest heights, since reads favour the newest.
    pub fn get_or_open(
        &mut self,
        heights: &Range<u64>,
        open_file: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        let key = (heights.start, heights.end);
        if let Some(file) = self.0.get(&key) {
            return Ok(file.clone());
        }
        let file = open_file()?;
        if self.0.len() == MAX_OPEN_FILE_COUNT {
            self.0.pop_first();
        }
        self.0.insert(key, file.clone());
        Ok(file)
    }

    pub fn close_all(&mut self) {
        self.0.clear();
    }
}
