//! What becomes of a message between two nodes.

use keel_cluster::Readiness;
use keel_state::{Channel, Member};
use rand::prelude::*;

use crate::parts::network::{PathFault, Weather};
use crate::parts::node::Input;
use crate::parts::sockets::{Datagram, NO_WORKER};
use crate::world::{Event, World};
use crate::{MILLISECOND, Nanos};

impl World {
    /// `None` as the thread is the control thread.
    pub fn transmit(&mut self, from: Member, to: Member, thread: Option<usize>, input: Input) {
        let heartbeat = matches!(input, Input::Heartbeat(..));
        if let Input::Heartbeat(_, bytes) = &input {
            let [count, total] = &mut self.network.heartbeats;
            (*count, *total) = (*count + 1, *total + bytes.len() as u64);
        }
        let storm = self.network.storms.last().copied();
        let weather = storm.unwrap_or(Weather {
            loss: if heartbeat { 0.0 } else { self.network.usual.loss },
            ..self.network.usual
        });
        let link = (from.node.index(), to.node.index());
        let is_cut = self.network.cuts.contains(&link);
        let mut bad_paths =
            self.network.path_faults.iter().chain(self.network.slow_paths.iter().map(|it| &it.0));
        if is_cut || storm.is_some() || bad_paths.any(|it| it.covers(from.node, to.node, thread)) {
            self.timeline.silences.note_hindered_message(self.now, link);
        }
        if is_cut
            || self.random.random_bool(weather.loss)
            || self.is_lost_on_bad_path(from, to, thread, &input)
        {
            return;
        }
        let queued = self.wait_on_slow_path(from, to, thread, &input);
        // The protocol must not mind a repeat. A handed-off packet would be processed twice, as after any
        // duplicating link, but the real network between nodes rejects replays.
        let repeat = self.random.random_bool(weather.duplication).then(|| match &input {
            Input::Datagram(datagram) if matches!(datagram.channel, None | Some(Channel::HandOff)) => None,
            Input::Datagram(datagram) => {
                Some(Input::Datagram(Datagram { from_worker: NO_WORKER, ..datagram.clone() }))
            }
            other => Some(other.clone()),
        });
        for input in std::iter::once(input).chain(repeat.flatten()) {
            let held_up = if self.random.random_bool(weather.delay.0) {
                self.spread(MILLISECOND, weather.delay.1)
            } else {
                0
            };
            let delay = self.network.latency + self.random.random_range(0..self.network.jitter) + held_up;
            self.schedule(queued + delay, Event::Input(to, thread, input));
        }
    }

    fn is_lost_on_bad_path(
        &mut self,
        from: Member,
        to: Member,
        thread: Option<usize>,
        input: &Input,
    ) -> bool {
        let datagram = if let Input::Datagram(datagram) = input { Some(datagram) } else { None };
        let is_hit = |fault: &&PathFault| {
            fault.covers(from.node, to.node, thread)
                && datagram.is_none_or(|datagram| datagram.size > fault.above)
        };
        let is_lost =
            self.network.path_faults.iter().filter(is_hit).any(|it| self.random.random_bool(it.loss));
        if is_lost {
            self.note_sender_on_bad_path(from, input);
        }
        is_lost
    }

    fn wait_on_slow_path(&mut self, from: Member, to: Member, thread: Option<usize>, input: &Input) -> Nanos {
        let mut slow = self.network.slow_paths.iter().filter(|(it, _)| it.covers(from.node, to.node, thread));
        let Some(&(_, wait)) = slow.find(|(it, _)| self.random.random_bool(it.loss)) else { return 0 };
        self.note_sender_on_bad_path(from, input);
        wait
    }

    fn note_sender_on_bad_path(&mut self, from: Member, input: &Input) {
        if matches!(input, Input::Datagram(datagram) if datagram.channel.is_some()) {
            let process = self.process(from).expect("it has just sent");
            let readiness = match process.control.readiness() {
                // It is still in the routes.
                Readiness::Unsure if process.was_ready => Readiness::Ready,
                readiness => readiness,
            };
            self.network.senders_on_bad_paths.push((from.node, readiness));
        }
    }
}
