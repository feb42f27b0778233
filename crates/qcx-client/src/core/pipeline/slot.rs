//! An entry of the table of pipelines. A tick finds the due ones without loading the others, each of
//! which would miss the cache.

use super::Pipeline;
use qcx_protocol::Timestamp;

pub(in crate::core) struct PipelineSlot {
    pipeline: Box<Pipeline>,
    /// No later than `Pipeline::get_scan_time`.
    scan_at: Timestamp,
}

impl PipelineSlot {
    pub fn new(pipeline: Box<Pipeline>) -> Self {
        Self { pipeline, scan_at: Timestamp::ZERO }
    }

    pub fn into_pipeline(self) -> Box<Pipeline> {
        self.pipeline
    }

    /// Saves the next tick a load of the pipeline after a change.
    pub fn update_scan_time(&mut self) {
        self.scan_at = self.pipeline.get_scan_time();
    }

    pub fn is_scan_due(&mut self, now: Timestamp) -> bool {
        if self.scan_at <= now {
            self.update_scan_time();
        }
        self.scan_at <= now
    }
}

impl std::ops::Deref for PipelineSlot {
    type Target = Pipeline;

    fn deref(&self) -> &Pipeline {
        &self.pipeline
    }
}

impl std::ops::DerefMut for PipelineSlot {
    fn deref_mut(&mut self) -> &mut Pipeline {
        self.scan_at = Timestamp::ZERO;
        &mut self.pipeline
    }
}
