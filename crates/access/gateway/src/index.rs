//! The page that lists a link's folder, streamed in bounded memory.
//!
//! Programs such as rclone take one page for the whole folder. So it has every name, or else its response breaks off.

use std::fmt::Write;

use bytes::Bytes;
use futures::{StreamExt, stream};
use http::{Response, StatusCode, Version};
use pactfs_types::drafts::is_unfinished_work;
use pactfs_types::op::{Answer, Detail, Entry, Fields, Kind, Op, PAGE_MAX, Stat, StepResult};
use pactfs_types::{FsPath, Result};
use s3s::{Body, S3Result, dto};
use tokio::sync::mpsc;

use crate::callers::Admitted;
use crate::errors::{custom, from_fs, is_absence, no_such_key, unexpected};
use crate::headers::{percent_encode, set};

/// How many symbolic links one request follows.
const LINKS_AT_ONCE_MAX: usize = 512;

struct Folder {
    admitted: Admitted,
    path: FsPath,
    /// How many folders lie between it and the link's own.
    depth: usize,
}

/// `below` is the folder's path from the link's own.
pub async fn index(
    admitted: Admitted,
    path: FsPath,
    below: &str,
    after: Option<String>,
    version: Version,
) -> S3Result<Response<Body>> {
    let folder = Folder { admitted, path, depth: below.split_terminator('/').count() };
    let of_listing = |error| if is_absence(&error) { no_such_key() } else { from_fs(error) };
    let ((rows, next), title) = (folder.rows(after).await.map_err(of_listing)?, escape(&format!("/{below}")));
    let first =
        format!("<!doctype html>\n<meta charset=\"utf-8\">\n<title>{title}</title>\n<h1>{title}</h1>\n<table>\n{rows}");
    let body = match next {
        None => Body::from(first),
        Some(_) if version < Version::HTTP_11 => {
            let why = "a large folder is listed only by HTTP/1.1, which can tell a page that broke off; a proxy must use it too";
            return Err(custom("HttpVersionNotSupported", StatusCode::HTTP_VERSION_NOT_SUPPORTED, why.to_owned()));
        }
        Some(_) => {
            let (sender, mut receiver) = mpsc::channel(1);
            tokio::spawn(folder.send_rest(next, sender));
            let rest = stream::poll_fn(move |cx| receiver.poll_recv(cx));
            dto::StreamingBlob::wrap(stream::iter([Ok(first.into())]).chain(rest)).into()
        }
    };
    let mut response = Response::new(body);
    set(response.headers_mut(), "content-type", "text/html; charset=utf-8");
    Ok(response)
}

impl Folder {
    async fn send_rest(self, mut after: Option<String>, sender: mpsc::Sender<Result<Bytes>>) -> Option<()> {
        while after.is_some() {
            let (room, listed) = (sender.reserve().await.ok()?, self.rows(after).await);
            after = listed.as_ref().ok().and_then(|(_, next)| next.clone());
            room.send(listed.map(|(rows, _)| rows.into()));
        }
        Some(())
    }

    /// Some rows of the table, and the name after which it goes on, if it does.
    async fn rows(&self, after: Option<String>) -> Result<(String, Option<String>)> {
        let caller = &self.admitted.caller;
        let list = Op::List { path: self.path.clone(), after, limit: PAGE_MAX, detail: Detail::Stats };
        let Some(Answer::Listing(mut listing)) = caller.run(&caller.files, vec![list]).await?.pop() else {
            return Err(unexpected());
        };
        let next = listing.entries.last().filter(|_| listing.more).map(|last| last.name.clone());
        let mut links = Vec::from_iter(listing.entries.iter_mut().filter(|entry| entry.kind == Kind::Symlink));
        for links in links.chunks_mut(LINKS_AT_ONCE_MAX) {
            self.follow(links).await?;
        }
        let mut rows = String::new();
        for (name, stat) in listing.entries.iter().filter_map(|entry| Some((&entry.name, entry.stat.as_ref()?))) {
            let is_anothers_work = stat.owner != caller.info.user && is_unfinished_work(name, stat.kind, stat.mode);
            if !stat.kind.is_special() && !is_anothers_work {
                let name = format!("{name}{}", if stat.kind == Kind::Dir { "/" } else { "" });
                let size = if stat.kind == Kind::File { format!("{} bytes", stat.size) } else { String::new() };
                let (href, name) = (percent_encode(&name), escape(&name));
                _ = writeln!(rows, "<tr><td><a href=\"{href}\">{name}</a></td><td align=\"right\">{size}</td></tr>");
            }
        }
        Ok((rows + if next.is_some() { "" } else { "</table>\n" }, next))
    }

    /// Describes each link by what it leads to, if anything. One to a folder on the way here is left out, or a copy would never end.
    async fn follow(&self, links: &mut [&mut Entry]) -> Result<()> {
        let caller = &self.admitted.caller;
        let way = std::iter::successors(Some(self.path.clone()), FsPath::parent).take(self.depth + 1).map(Ok);
        let paths = way.chain(links.iter().map(|link| self.path.join(&link.name)));
        let steps = paths.map(|path| Ok(vec![Op::StatFields { path: path?, follow: true, fields: Fields::Basic }]));
        let results = caller.run_each(&caller.files, steps.collect::<Result<_>>()?).await?;
        let mut stats = results.into_iter().map(stat_of);
        let way = Vec::from_iter(stats.by_ref().take(self.depth + 1).flatten().map(|folder| folder.inode));
        for (link, stat) in links.iter_mut().zip(stats).filter(|(_, stat)| stat.is_some()) {
            link.stat = stat.filter(|stat| !way.contains(&stat.inode));
        }
        Ok(())
    }
}

fn stat_of(result: StepResult) -> Option<Stat> {
    if let Answer::Stat(stat) = result.ok()?.pop()? { Some(stat) } else { None }
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;").replace('"', "&quot;")
}
