# `keel explain` calls a drawn port certain

- **Found by** `together`, once flows slept in it: seed 31.
- **How it showed.** It named the port that a new flow would leave from, and the flow got another.
- **Cause.** It asked how the port would be granted before it rehearsed the packet. Sleepers that gave way in the rehearsal changed that.
- **Fix.** It looks whether the rehearsal drew a random number.
- **Test.** That seed.
