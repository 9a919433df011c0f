//! `gateway`: the node that serves S3 and links.

use std::path::PathBuf;

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use pactfs_client::{Client, ClientConfig, Options};
use pactfs_gateway::{Config, Gateway};
use pactfs_types::Role;
use tokio::net::TcpListener;

use crate::address::{default_port, with_port};
use crate::context::{Context, cores, host_name};
use crate::{daemon, output};

/// An upload holds two stretches in memory, and one more for a copy that lags. With the usual 16 parts, one upload alone would take
/// the process past 64 MiB. Blocks of 1 MiB are not streamed, and get as much.
const STRETCH_PARTS: u32 = 8;

#[derive(Args)]
#[command(after_help = "\
Example:
  pactfs gateway --config gw1.toml --listen 0.0.0.0:443 --tls-cert chain.pem --tls-key key.pem --advertise https://data.example.org

It keeps nothing, so any number may run. `pactfs node add --dir keys gateway` makes its file.")]
pub struct GatewayArgs {
    /// Its file from `pactfs node add`: nodes/NAME.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Where to listen. Without TLS it must be loopback [default: port 7006, with TLS on every interface]
    #[arg(long, value_name = "ADDR")]
    listen: Option<String>,
    /// The URL by which others reach it, which goes into links [default: where it listens]
    #[arg(long, value_name = "URL", value_parser = parse_url)]
    advertise: Option<String>,
    /// Its certificate and that one's chain, as PEM
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// The certificate's private key, as PEM
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// A site whose pages may use it from a browser, or `*`. May be repeated [default: any may use links, and none S3]
    #[arg(long = "allow-origin", value_name = "URL")]
    origins: Vec<String>,
    /// The most requests that one key or link may make in a second
    #[arg(long, value_name = "N", default_value_t = 50_000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Threads for the network and for computing [default: one for each core, up to 16]
    #[arg(long, value_name = "N")]
    threads: Option<std::num::NonZeroUsize>,
    /// What to log on stderr, such as `debug`
    #[arg(long, value_name = "FILTER", env = "PACTFS_LOG", default_value = "info")]
    log: String,
    /// `json` logs one object a line, as --json does
    #[arg(long, value_name = "FORMAT", env = "PACTFS_LOG_FORMAT", default_value = "text", value_parser = ["text", "json"])]
    log_format: String,
}

fn parse_url(text: &str) -> Result<String, String> {
    let host = text.strip_prefix("https://").or(text.strip_prefix("http://")).map(|rest| rest.trim_end_matches('/'));
    let is_host =
        |host: &str| (1..256).contains(&host.len()) && host.bytes().all(|it| it.is_ascii_graphic() && it != b'/');
    if host.is_some_and(is_host) {
        Ok(text.to_owned())
    } else {
        Err("write https://HOST or https://HOST:PORT".to_owned())
    }
}

impl GatewayArgs {
    pub fn run(self, context: &Context) -> Result<()> {
        // That library logs every refusal as an error, and when it debugs, whole requests with their keys.
        daemon::start_logging(&format!("{},s3s=off", self.log), context.json || self.log_format == "json")?;
        daemon::raise_open_file_limit();
        pactfs_allocator::share_one_c_heap();
        let runtime = daemon::runtime("gateway", self.threads.map_or(cores().clamp(2, 16), usize::from))?;
        runtime.block_on(self.serve(context))?;
        std::process::exit(0)
    }

    async fn serve(self, context: &Context) -> Result<()> {
        let file = ClientConfig::load(&self.config)?;
        let identity = file.credentials.identity()?;
        let advice = "`pactfs node add --dir DIR gateway` makes one";
        ensure!(identity.role == Role::Gateway, "{} is not a gateway's file; {advice}", self.config.display());
        let options = Options {
            timeout: context.timeout,
            near: Some(host_name()),
            stretch_parts: STRETCH_PARTS,
            lagging_parts_max: STRETCH_PARTS,
            upload_bytes_max: 3 * STRETCH_PARTS * pactfs_types::datanode::PART_BYTES,
            ..Options::from_env()
        };
        let (client, tls) = (Client::connect(&file, options)?, self.tls_cert.zip(self.tls_key));

        let usual_host = if tls.is_some() { "0.0.0.0" } else { "127.0.0.1" };
        let addr = with_port(self.listen.as_deref().unwrap_or(usual_host), default_port(Role::Gateway));
        let listener = TcpListener::bind(&addr).await.with_context(|| super::node::cannot_listen(&addr))?;
        let config = Config { url: self.advertise, tls, origins: self.origins, requests_per_second: self.rate };
        let gateway = Gateway::new(client, listener, &host_name(), config).await?;
        tracing::info!(name = identity.name, role = "gateway", url = gateway.url(), "started");
        // `cluster up` waits for this line.
        _ = output::print(&format!("{} has started at {}", identity.name, gateway.url()));
        tokio::select! {
            told = daemon::told_to_stop() => told,
            never = gateway.serve() => match never {},
            never = pactfs_allocator::keep_spares() => match never {},
            // From the heap, each thread would keep its own reserve of parts.
            never = pactfs_allocator::pool_buffers() => match never {},
            never = pactfs_allocator::return_unused_memory() => match never {},
        }
    }
}
