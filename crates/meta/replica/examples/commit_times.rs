//! The name-replicas' own figures, with nothing above them: `cargo run --release --example commit_times [-- QUIET_SECONDS]`.
//!
//! With a number it only commits for that long, and counts evictions. Load the machine meanwhile.

#[path = "../tests/harness/mod.rs"]
#[allow(dead_code, reason = "the tests use more of it")]
mod harness;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use harness::{Cluster, batch, commit};
use hdrhistogram::Histogram;
use pactfs_replica::Config;
use tokio::time::sleep;

/// Runs `work` in a loop on each of `tasks` for as long as `during` takes, and prints how it went.
async fn measure<F>(what: &str, tasks: usize, work: impl Fn() -> F + Clone + Send + 'static, during: impl Future)
where
    F: Future<Output = ()> + Send,
{
    let (began, is_over) = (Instant::now(), Arc::new(AtomicBool::new(false)));
    let spawn = |_| {
        let (work, is_over) = (work.clone(), is_over.clone());
        tokio::spawn(async move {
            let mut micros = Histogram::<u64>::new(2).unwrap();
            while !is_over.load(Ordering::Relaxed) {
                let began = Instant::now();
                work().await;
                micros.record(began.elapsed().as_micros() as u64).unwrap();
            }
            micros
        })
    };
    let tasks: Vec<_> = (0..tasks).map(spawn).collect();
    during.await;
    is_over.store(true, Ordering::Relaxed);
    let mut micros = Histogram::<u64>::new(2).unwrap();
    for task in tasks {
        micros += task.await.unwrap();
    }
    let [median, p99, longest] = [0.5, 0.99, 1.0].map(|quantile| micros.value_at_quantile(quantile) as f64 / 1e3);
    let rate = micros.len() as f64 / began.elapsed().as_secs_f64();
    println!("{what:30} {rate:9.0}/s   median {median:7.2} ms   p99 {p99:7.2} ms   longest {longest:7.1} ms");
}

#[tokio::main(worker_threads = 8)]
async fn main() {
    let began = Instant::now();
    let mut cluster = Cluster::start(Config::default());
    let started = began.elapsed();
    let [leader, ..] = cluster.whole().await;
    println!("whole {:.0?} after the last node started", began.elapsed() - started);

    let leaderships = cluster.leaderships.clone();
    let write = move || {
        let leaderships = leaderships.clone();
        async move { commit(&leaderships, batch("key", 4096)).await }
    };
    if let Some(seconds) = std::env::args().nth(1) {
        let replica = cluster.nodes[&leader].namenode.clone().unwrap().0;
        let watch = async {
            let (mut last, mut changes) = (replica.status(), 0);
            while began.elapsed().as_secs() < seconds.parse().unwrap() {
                sleep(Duration::from_millis(5)).await;
                let now = replica.status();
                changes += u32::from((now.coordinator, &now.members) != (last.coordinator, &last.members));
                last = now;
            }
            println!("{changes} changes of coordinator or members");
        };
        return measure("4 writers", 4, write, watch).await;
    }

    let a_while = || sleep(Duration::from_secs(2));
    measure("1 writer", 1, write.clone(), a_while()).await;
    measure("16 writers", 16, write.clone(), a_while()).await;
    let (_, leadership) = cluster.leader().await;
    let read = move || {
        let leadership = leadership.clone();
        async move { leadership.confirm().await.unwrap() }
    };
    measure("1 reader", 1, read.clone(), a_while()).await;
    measure("512 readers", 512, read, a_while()).await;

    for (index, role) in ["coordinator", "replica", "arbiter"].iter().enumerate() {
        for is_killed in [true, false] {
            let victim = cluster.whole().await[index].clone();
            let fault = async {
                sleep(Duration::from_millis(200)).await;
                let paused = (!is_killed).then(|| cluster.pause(&victim));
                if is_killed {
                    cluster.kill(&victim);
                }
                a_while().await;
                match paused {
                    Some(paused) => drop(paused),
                    None => cluster.start_node(&victim),
                }
                let returned = Instant::now();
                cluster.whole().await;
                println!("{victim} is back, and the view whole, in {:.0?}", returned.elapsed());
            };
            let what = format!("4 writers, {role} {}", if is_killed { "killed" } else { "paused" });
            measure(&what, 4, write.clone(), fault).await;
        }
    }
}
