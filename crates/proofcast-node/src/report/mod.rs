//! The figures of a match: each splitter process records its share, and a report adds them up.

mod edge_figures;
mod record;
mod recorder;
mod spool;
mod summary;
#[cfg(test)]
mod tests;
mod writer;

pub use self::edge_figures::FigureReceiver;
pub use self::record::has_final_figures;
pub use self::recorder::{FigureDestination, RecorderThread};
pub use self::summary::{Figures, MatchReport, TimelineEntry};
