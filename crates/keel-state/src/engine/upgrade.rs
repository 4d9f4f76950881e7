//! A worker's part in a change of the cluster's format (rule 20).

use super::{Engine, Role};
use crate::{BurstFunction, Format, Record, ShardId, Time};

impl<F: BurstFunction> Engine<F> {
    /// Says that every node can now read `format`, to [the function](crate::NetworkFunction::use_format) too.
    pub fn use_format(&mut self, format: Format) {
        self.function.use_format(format);
        self.write_notes_in(format);
    }

    pub(crate) fn write_notes_in(&mut self, format: Format) {
        self.surroundings.logs_notes = format.runtime >= 17;
    }

    /// A record of a shard that this worker owns, as `format` has it, if that is any different. See [`Record::upgraded`].
    pub fn upgraded(
        &self,
        now: Time,
        shard: ShardId,
        record: &F::Record,
        format: Format,
    ) -> Option<F::Record> {
        let Role::Owner(owner) = &self.shards.get(shard.index())?.role else { return None };
        let upgraded = record.upgraded(format);
        let mut record = upgraded.unwrap_or(*record);
        if self.function.outlasts_upgrade(&owner.store, &record, format) {
            return upgraded;
        }
        record.set_deadline(owner.log.clock.time(now).long_ago().minus_millis(1));
        Some(record)
    }
}
