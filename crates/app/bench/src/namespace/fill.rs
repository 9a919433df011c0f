//! Bulk loading: making files whose blocks are only records, through the coordinator's ordinary commit.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use pactfs_client::Client;
use pactfs_types::coordinator::{Execute, Executed, Renewal, Request, Response, Start};
use pactfs_types::op::{Answer, IfExists, Op, Piece, WriteAt};
use pactfs_types::{BlockId, FsPath, NodeName, TxnId};

use super::phantoms::{COPIES, Notary};
use crate::parallel::in_parallel;
use crate::testbed::Testbed;

pub const SUFFIX: &str = ".fastq.gz";
const LOADERS: usize = 16;
const FILES_PER_COMMIT: usize = 100;
const RENEW_EVERY: Duration = Duration::from_secs(2);

/// Where the numbered files are, and what they hold.
pub struct NumberedFiles {
    pub root: FsPath,
    pub folder_files: usize,
    pub block_bytes: u32,
    /// Otherwise every second file has two.
    pub has_one_block: bool,
    pub notary: Notary,
}

impl NumberedFiles {
    pub fn folder(&self, file: usize) -> Result<FsPath> {
        let folder = file / self.folder_files;
        Ok(format!("{}/project-{}/run-{folder}", self.root, folder / 100).parse()?)
    }

    /// Names are as long as a sequencer's, and come in no order, as hashes of samples would.
    pub fn file(&self, file: usize) -> Result<FsPath> {
        let (sample, well, lane, read) = (scramble(file), file % 96 + 1, file % 7 + 1, file / 7 % 2 + 1);
        Ok(self.folder(file)?.join(&format!("sample-{sample:08x}_S{well}_L00{lane}_R{read}_001{SUFFIX}"))?)
    }

    pub fn size(&self, file: usize) -> u64 {
        self.blocks_of(file).map(u64::from).sum()
    }

    /// The size of each block. The last is partly filled.
    fn blocks_of(&self, file: usize) -> impl Iterator<Item = u32> {
        let last = self.block_bytes / 2 + scramble(file) % (self.block_bytes / 2);
        std::iter::repeat_n(self.block_bytes, if self.has_one_block { 0 } else { file % 2 }).chain([last])
    }

    /// A datanode whose loss calls for a repair. One that an earlier run has lost holds nothing.
    pub async fn needed_datanode(&self, admin: &Client, files: usize) -> Result<NodeName> {
        for file in 0..files {
            let locate = Op::Locate { path: self.file(file)?, offset: 0, length: 1 };
            if let Some(Answer::Located(located)) = admin.run(vec![locate]).await?.pop()
                && let Some(block) = located.blocks.iter().find(|block| block.datanodes.len() == COPIES)
            {
                return Ok(block.datanodes[0]);
            }
        }
        bail!("no file has exactly {COPIES} copies")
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
            client.request(&Request::OpenSession { as_user: None, first: None, host: None }).await?
        else {
            bail!("the coordinator opened no session");
        };
        let (mut txn, mut renewed) = (TxnId { session, seq: 0 }, Instant::now());
        while let Some(first) = Some(next.fetch_add(FILES_PER_COMMIT, Ordering::Relaxed)).filter(|&first| first < end) {
            loop {
                if renewed.elapsed() > RENEW_EVERY {
                    let reign = client.status().await?.reign;
                    client
                        .request(&Request::Renew(Renewal {
                            session,
                            reign,
                            next_seq: txn.seq,
                            open: vec![],
                            warrants: Vec::new(),
                            watched: Vec::new(),
                        }))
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
            let path = self.file(file)?;
            let piece = |(bytes, block_index)| Piece { block_index, offset: 0, bytes };
            let pieces: Vec<Piece> = self.blocks_of(file).zip(indexes.by_ref()).map(piece).collect();
            for piece in &pieces {
                receipts.extend(self.notary.receipts(BlockId { txn, index: piece.block_index }, piece.bytes));
            }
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
            built_on: None,
            replayed: Vec::new(),
            token: None,
            tickets: None,
            warrant: None,
        })
    }
}

/// No two files get the same number.
fn scramble(file: usize) -> u32 {
    (file as u32).wrapping_mul(0x9e37_79b1)
}
