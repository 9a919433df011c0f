//! A name and a home for a task's account. In a supervisor's namespace, `/etc/passwd` and `/etc/group` are copies of the machine's
//! that begin with a few more lines, which are rewritten for each command.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use super::launch::TaskAccount;

/// The C library asks this daemon first, and believes it if it knows no such account.
const NSCD_FOLDER: &str = "/run/nscd";

pub(super) struct AccountFiles {
    passwd: CoveredFile,
    group: CoveredFile,
}

struct CoveredFile {
    path: &'static str,
    copy_path: PathBuf,
    copy: File,
    /// The copy's device and inode.
    copy_id: (u64, u64),
    own_line: String,
    machines_lines: Vec<u8>,
}

impl AccountFiles {
    /// `private` is a folder that only this namespace has.
    pub fn new(private: &Path) -> io::Result<Self> {
        if Path::new(NSCD_FOLDER).exists() {
            fs::create_dir(private.join("nscd"))?;
            pactfs_mount::bind_mount(&private.join("nscd"), NSCD_FOLDER.as_ref())?;
        }
        Ok(Self {
            passwd: CoveredFile::new("/etc/passwd", private.join("passwd"))?,
            group: CoveredFile::new("/etc/group", private.join("group"))?,
        })
    }

    /// Call it between commands.
    pub fn enter(&mut self, TaskAccount { id, name, groups, .. }: &TaskAccount, home: &Path) -> io::Result<()> {
        let [name, home] = [name.as_str(), &home.to_string_lossy()].map(|field| field.replace([':', '\n'], "_"));
        self.passwd.begin_with(format!("{name}:x:{id}:{id}:{name}:{home}:/bin/bash\n"))?;
        let further = String::from_iter(groups.iter().map(|(group, id)| format!("{group}:x:{id}:{name}\n")));
        self.group.begin_with(format!("{further}{name}:x:{id}:\n"))?;
        self.keep_covered()
    }

    /// When the machine replaces one of these files, as `useradd` does, the kernel removes our mount from it.
    pub fn keep_covered(&mut self) -> io::Result<()> {
        self.passwd.cover().and_then(|()| self.group.cover())
    }
}

impl CoveredFile {
    fn new(path: &'static str, copy_path: PathBuf) -> io::Result<Self> {
        let copy = File::create_new(&copy_path)?;
        let copy_id = copy.metadata().map(|made| (made.dev(), made.ino()))?;
        Ok(Self { path, copy_path, copy, copy_id, own_line: String::new(), machines_lines: Vec::new() })
    }

    fn begin_with(&mut self, line: String) -> io::Result<()> {
        if std::mem::replace(&mut self.own_line, line) == self.own_line { Ok(()) } else { self.write() }
    }

    fn cover(&mut self) -> io::Result<()> {
        if fs::metadata(self.path).is_ok_and(|shown| (shown.dev(), shown.ino()) != self.copy_id) {
            self.machines_lines = fs::read(self.path)?;
            self.write()?;
            pactfs_mount::bind_mount(&self.copy_path, self.path.as_ref())?;
        }
        Ok(())
    }

    fn write(&self) -> io::Result<()> {
        let content = [self.own_line.as_bytes(), &self.machines_lines].concat();
        self.copy.write_all_at(&content, 0)?;
        self.copy.set_len(content.len() as u64)
    }
}
