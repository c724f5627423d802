//! A simulated client's process dies, and a successor takes over its session.

use super::*;

impl Client {
    /// Keeps only what a recovery table would keep, and the history for the final checks.
    pub fn restart(&mut self) {
        self.give_up_on_calls();
        for PendingAppend { bytes, .. } in self.kept.values() {
            self.appended.iter_mut().filter(|it| it.bytes == bytes).for_each(|it| it.is_suspected = true);
        }
        self.known.keys().for_each(|&inode| self.ranges.lose(inode));
        let open = self.known.iter().filter(|(_, known)| known.held);
        let known = open.map(|(&inode, _)| (inode, Known { held: true, ..Known::default() })).collect();
        // Unlike a real successor, this one goes on naming sessions that have long ended.
        self.predecessors.push(self.id);
        *self = Self {
            id: ClientId(self.id.0 + (1 << 8)),
            predecessors: std::mem::take(&mut self.predecessors),
            known,
            log: self.log,
            weights: self.weights,
            announces_overwrites: self.announces_overwrites,
            // Appended records are told apart by it.
            sequence: self.sequence,
            step: self.step,
            closes: std::mem::take(&mut self.closes),
            ranges: std::mem::take(&mut self.ranges),
            descriptors: self.descriptors.inherited(),
            appended: std::mem::take(&mut self.appended),
            looks: std::mem::take(&mut self.looks),
            ..Self::new(self.index, self.random.random(), 0)
        };
    }

    /// Each call in flight may or may not take effect.
    fn give_up_on_calls(&mut self) {
        for (sequence, call) in std::mem::take(&mut self.calls) {
            let (began, unknown) = (self.began[&sequence], Err(Error::SessionEnded));
            self.closes.answered(&call.operation, &unknown, began);
            self.ranges.note_answer(&call.operation, &unknown, began);
            if let Some((_, bytes, length)) = self.record_of(&call).filter(|it| Some(it.0) == self.log) {
                let during = began..u64::MAX;
                self.appended.push(Appended { bytes, length, during, offset: None, is_suspected: true });
            }
        }
    }
}
