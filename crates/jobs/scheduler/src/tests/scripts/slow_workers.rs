//! Scripts beside a worker that is known to be slow.

use super::site::*;
use crate::tests::slow_workers::slow_down;

#[test]
fn a_slow_worker_is_a_scripts_last_choice_and_gets_none_of_an_arrays_last_tasks() {
    for (scripts, is_array, running, there) in
        [(11, false, 11, 0), (12, false, 12, 1), (12, true, 11, 0), (40, true, 12, 1)]
    {
        let mut site = Site::new(&[1; 12]);
        slow_down(&mut site.board, site.now, &["w0"], 3.0);
        match is_array {
            true => _ = site.submit(array(scripts, None)),
            false => (0..scripts).for_each(|_| _ = site.submit(spec())),
        }
        assert_eq!((site.running().len(), site.workers[0].held.len()), (running, there));
    }
}
