//! Making files whose blocks are only records, through the coordinator's ordinary commit.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use pactfs_client::Client;
use pactfs_types::coordinator::{Execute, Executed, Renewal, Request, Response, Start};
use pactfs_types::op::{IfExists, Op, Piece, WriteAt};
use pactfs_types::{BlockId, FsPath, TxnId};

use super::phantoms::Notary;
use crate::parallel::in_parallel;
use crate::testbed::Testbed;

const LOADERS: usize = 16;
const FILES_PER_COMMIT: usize = 100;
const RENEW_EVERY: Duration = Duration::from_secs(2);

/// Where the numbered files are, and what they hold: a block and a half on average.
pub struct Tree {
    pub root: FsPath,
    pub folder_files: usize,
    pub block_bytes: u32,
    pub notary: Notary,
}

impl Tree {
    pub fn folder(&self, file: usize) -> Result<FsPath> {
        let folder = file / self.folder_files;
        Ok(format!("{}/project-{}/run-{folder}", self.root, folder / 100).parse()?)
    }

    /// Names come in no order, as hashes of samples would.
    pub fn file(&self, file: usize) -> Result<FsPath> {
        Ok(self.folder(file)?.join(&format!("sample-{:08x}.bam", (file as u32).wrapping_mul(0x9e37_79b1)))?)
    }

    pub fn size(&self, file: usize) -> u64 {
        u64::from(self.block_bytes) * blocks_of(file)
    }

    pub async fn fill(self: &Arc<Self>, testbed: &Testbed, files: Range<usize>) -> Result<()> {
        let admin = testbed.admin()?;
        let firsts = files.clone().filter(|file| file % self.folder_files == 0);
        for folders in firsts.map(|file| self.folder(file)).collect::<Result<Vec<_>>>()?.chunks(FILES_PER_COMMIT) {
            let mkdir = |path: &FsPath| Op::Mkdir { path: path.clone(), parents: true, mode: None };
            admin.run(folders.iter().map(mkdir).collect()).await?;
        }
        admin.close().await;
        let next = Arc::new(AtomicUsize::new(files.start));
        let loader = |_| Ok(self.clone().load(testbed.admin()?, next.clone(), files.end));
        in_parallel(LOADERS, (0..LOADERS).map(loader).collect::<Result<Vec<_>>>()?).await.map(drop)
    }

    /// Keeps a session by hand, since the client library would insist on storing the bytes.
    async fn load(self: Arc<Self>, client: Client, next: Arc<AtomicUsize>, end: usize) -> Result<()> {
        let Response::Session { id: session, .. } =
            client.request(&Request::OpenSession { as_user: None, first: None }).await?
        else {
            bail!("the coordinator opened no session");
        };
        let (mut txn, mut renewed) = (TxnId { session, seq: 0 }, Instant::now());
        while let Some(first) = Some(next.fetch_add(FILES_PER_COMMIT, Ordering::Relaxed)).filter(|&first| first < end) {
            loop {
                if renewed.elapsed() > RENEW_EVERY {
                    let reign = client.status().await?.reign;
                    client
                        .request(&Request::Renew(Renewal { session, reign, next_seq: txn.seq, open: vec![] }))
                        .await?;
                    renewed = Instant::now();
                }
                let commit = self.commit_of(txn, first..end.min(first + FILES_PER_COMMIT))?;
                let (answer, ended) = (client.request(&Request::Execute(commit)).await?, txn);
                txn.seq += 1;
                if matches!(answer, Response::Executed(Executed::Committed { .. })) {
                    break;
                }
                // Some block's phantoms were taken to be down.
                client.abort(ended).await?;
            }
        }
        Ok(client.request(&Request::CloseSession { session }).await.map(drop)?)
    }

    fn commit_of(&self, txn: TxnId, files: Range<usize>) -> Result<Execute> {
        let (mut step, mut receipts, mut indexes) = (Vec::new(), Vec::new(), 0..);
        for file in files {
            let (path, bytes) = (self.file(file)?, self.block_bytes);
            let piece = |block_index| Piece { block_index, offset: 0, bytes };
            let pieces: Vec<Piece> = indexes.by_ref().take(blocks_of(file) as usize).map(piece).collect();
            let blocks = pieces.iter().map(|piece| BlockId { txn, index: piece.block_index });
            receipts.extend(blocks.flat_map(|block| self.notary.receipts(block, bytes)));
            step.push(Op::Create { path: path.clone(), if_exists: IfExists::Refuse, mode: None });
            step.push(Op::Write { path, at: WriteAt::Offset(0), pieces });
        }
        Ok(Execute {
            txn,
            start: Start::Fresh,
            number: 0,
            steps: vec![step],
            receipts,
            commit: true,
            waits_for_room: false,
        })
    }
}

fn blocks_of(file: usize) -> u64 {
    1 + file as u64 % 2
}
