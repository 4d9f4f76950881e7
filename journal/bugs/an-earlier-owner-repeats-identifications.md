# An earlier owner repeats identifications

- **Found by** fresh seeds of the simulator, such as `2701100012526`: three in 20,000.
- **How it showed.** A hairpinned datagram was dropped as a bad fragment, since a piece of another with the same identification was still waiting.
- **Cause.** A worker remembered an address's counters after its shard had moved. The next owner went on from them. Once that one's record had expired, or was lost with the shard, the first began again where it had stopped, and so gave out exactly the other's numbers.
  Those were at least `timeouts.udp_s` old, so it took a short timeout or a lost shard to matter.
- **A wrong guess** was that two secrets had met by chance.
- **Fix.** A worker forgets a shard's counters when it becomes its owner, and never uses a secret twice.
- **Test.** `identifications::an_earlier_owner_does_not_go_on_from_its_old_numbers`.
- **Cost.** None.
