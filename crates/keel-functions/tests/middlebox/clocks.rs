//! What a jump of the owner's clock must not cut short.

use crate::rig::*;
use crate::wire::CLIENT;

#[test]
fn a_rest_and_a_closed_connection_outlast_a_jump_of_the_clock() {
    let mut resting = Rig::new("");
    resting.open(CLIENT).unwrap();
    resting.wait(301.0);
    let mut closed = Rig::new("");
    closed.open_and_close(CLIENT).unwrap();
    for mut rig in [resting, closed] {
        let before = rig.records();
        rig.pair.pause(std::time::Duration::from_secs(10_000));
        rig.wait(1.0);
        assert_eq!((rig.records(), before.len()), (before.clone(), 1));
        (0..400).for_each(|_| rig.wait(1.0));
        assert_eq!(rig.records(), []);
    }
}
