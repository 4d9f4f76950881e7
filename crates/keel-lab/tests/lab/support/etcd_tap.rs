//! A pause point in a command: its requests to etcd pass through here, and the test acts before one of them goes on.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Output;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use anyhow::Result;
use keel_lab::addresses::Network;

use super::TestLab;

/// Runs `keel` with these `words`. Each request to etcd that has `text` in it waits until `pause` has returned.
pub fn run_tapped(lab: &TestLab, words: &[&str], text: &str, pause: impl FnMut() + Send) -> Result<Output> {
    let (pause, is_over) = (Mutex::new(pause), AtomicBool::new(false));
    let pass_requests = |mut from: TcpStream, mut to: TcpStream| -> io::Result<()> {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(len @ 1..) = from.read(&mut buffer) {
            if buffer[..len].windows(text.len()).any(|it| it == text.as_bytes()) {
                pause.lock().unwrap()();
            }
            to.write_all(&buffer[..len])?;
        }
        to.shutdown(Shutdown::Both)
    };
    lab.cluster().admin().enter(|| {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let address = listener.local_addr()?;
        let mut config: toml::Table = fs::read_to_string(lab.cluster().config_file(0))?.parse()?;
        // Or the command would find the other members, and ask those.
        config.remove("etcd");
        config["cluster"]["etcd"] = vec![format!("http://{address}")].into();
        let file = lab.cluster().site().path("tapped.toml");
        fs::write(&file, config.to_string())?;
        thread::scope(|scope| {
            scope.spawn(|| -> io::Result<()> {
                for command in listener.incoming().take_while(|_| !is_over.load(Ordering::SeqCst)) {
                    let (mut command, mut etcd) =
                        (command?, TcpStream::connect((Network::Cluster.node(0), 2379))?);
                    let (from, to) = (command.try_clone()?, etcd.try_clone()?);
                    scope.spawn(|| pass_requests(from, to));
                    scope.spawn(move || io::copy(&mut etcd, &mut command));
                }
                Ok(())
            });
            let output = lab
                .cluster()
                .keel()
                .and_then(|mut it| Ok(it.env("KEEL_CONFIG", &file).args(words).output()?));
            is_over.store(true, Ordering::SeqCst);
            TcpStream::connect(address)?;
            output
        })
    })
}
