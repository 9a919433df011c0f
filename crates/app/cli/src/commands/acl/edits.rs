//! The entries that setfacl(1) takes, and what they make of a file's ACLs.

use anyhow::{Context, Result, bail, ensure};
use pactfs_types::acl::{Acl, Acls, EXECUTE, Named, READ, WRITE};

#[derive(Clone, Debug, PartialEq)]
enum Tag {
    Owner,
    Group,
    Mask,
    Other,
    Named(Named),
}

#[derive(Clone, Debug)]
pub struct EntryEdit {
    pub is_default: bool,
    tag: Tag,
    /// `None` removes the entry.
    rights: Option<u16>,
    /// `X`, which gives `x` to folders and to what somebody may run already.
    keeps_runnable: bool,
}

/// All that one command asks for. Removals of whole ACLs come first.
#[derive(Default)]
pub struct Edits {
    pub removes_extended: bool,
    pub removes_default: bool,
    pub keeps_mask: bool,
    pub entries: Vec<EntryEdit>,
}

/// Entries such as `g:lab:rX,d:u:ada:rw`, or without their rights if they are to be removed.
pub fn parse_entries(text: &str, has_rights: bool) -> Result<Vec<EntryEdit>> {
    let example = if has_rights { "g:lab:rX or u:ada:rw" } else { "g:lab or u:ada" };
    let entries = text.trim().trim_end_matches(',').split(',');
    let parse =
        |entry| parse_entry(entry, has_rights).with_context(|| format!("{entry:.80?} is no entry such as {example}"));
    entries.map(parse).collect()
}

fn parse_entry(text: &str, has_rights: bool) -> Result<EntryEdit> {
    let mut fields = Vec::from_iter(text.split(':').map(str::trim));
    let is_default = matches!(fields[..], ["d" | "default", _, ..]);
    fields.drain(..usize::from(is_default));
    let letters = if has_rights { fields.pop().filter(|it| !it.is_empty()) } else { None };
    if !has_rights && fields.len() > 1 && fields.last() == Some(&"") {
        fields.pop();
    }
    let tag = match fields[..] {
        ["u" | "user", ""] => Tag::Owner,
        ["g" | "group", ""] => Tag::Group,
        ["m" | "mask"] | ["m" | "mask", ""] => Tag::Mask,
        ["o" | "other"] | ["o" | "other", ""] => Tag::Other,
        ["u" | "user" | "g" | "group"] => bail!("it lacks a name or its rights"),
        ["g" | "group", name] => Tag::Named(Named::Group(name.replace("\\040", " ").replace("\\\\", "\\"))),
        ["u" | "user", name] | [name] => Tag::Named(Named::User(name.replace("\\040", " ").replace("\\\\", "\\"))),
        _ => bail!("it has too many or too few parts"),
    };
    ensure!(!matches!(&tag, Tag::Named(whom) if !whom.is_valid()), "a name has 1 to 64 printable bytes");
    ensure!(
        !(has_rights && matches!(&tag, Tag::Named(whom) if whom.is_memberless())),
        "no user here can be in that group, so the entry would do nothing; name a group of letters, digits and -_.@, or its users"
    );
    ensure!(
        has_rights || matches!(tag, Tag::Named(_) | Tag::Mask),
        "every ACL has this entry; give it no rights instead"
    );
    ensure!(has_rights == letters.is_some(), "it lacks its rights; write - for none");
    let rights = letters.map(parse_rights).transpose()?;
    Ok(EntryEdit { is_default, tag, rights, keeps_runnable: letters.is_some_and(|it| it.contains('X')) })
}

fn parse_rights(letters: &str) -> Result<u16> {
    if let Ok(digit @ ..=7) = letters.parse() {
        return Ok(digit);
    }
    letters.chars().try_fold(0, |rights, letter| match letter {
        'r' => Ok(rights | READ),
        'w' => Ok(rights | WRITE),
        'x' => Ok(rights | EXECUTE),
        'X' | '-' => Ok(rights),
        _ => bail!("rights are some of the letters rwxX-, or one octal digit"),
    })
}

/// An ACL while it is edited. A new default ACL has no entries at first.
#[derive(Default)]
struct Draft(Vec<(Tag, u16)>);

impl Draft {
    fn of(acl: Option<&Acl>) -> Self {
        let Some(Acl { owner, group, other, mask, named }) = acl.cloned() else { return Self::default() };
        let unnamed = [(Tag::Owner, owner), (Tag::Group, group), (Tag::Other, other)];
        let named = named.into_iter().map(|(whom, rights)| (Tag::Named(whom), rights));
        Self(unnamed.into_iter().chain(mask.map(|mask| (Tag::Mask, mask))).chain(named).collect())
    }

    fn take(&mut self, tag: &Tag) -> Option<u16> {
        self.0.extract_if(.., |(its, _)| its == tag).last().map(|it| it.1)
    }

    /// `base` has the three entries that every ACL needs, for a draft that lacks them.
    fn finish(mut self, base: &Acl) -> Option<Acl> {
        (!self.0.is_empty()).then(|| {
            let [owner, group, other, mask] = [Tag::Owner, Tag::Group, Tag::Other, Tag::Mask].map(|it| self.take(&it));
            let named = self.0.into_iter().filter_map(|(tag, rights)| match tag {
                Tag::Named(whom) => Some((whom, rights)),
                _ => None,
            });
            let (owner, group) = (owner.unwrap_or(base.owner), group.unwrap_or(base.group));
            Acl { owner, group, other: other.unwrap_or(base.other), mask, named: named.collect() }
        })
    }
}

impl Edits {
    /// The new mode and ACLs. Edits of the default ACL count only for a folder.
    pub fn apply(&self, is_folder: bool, mode: u16, acls: &Acls) -> (u16, Acls) {
        let mut access = acls.access(mode);
        if self.removes_extended {
            let group = access.group & access.mask.unwrap_or(0o7);
            access = Acl { group, ..Acl::of_mode(mode) };
        }
        let access = self.edit(false, is_folder, Some(&access), &access).unwrap_or(access);
        let default = acls.default_acl().filter(|_| !self.removes_extended && !self.removes_default);
        let default = self.edit(true, true, default, &access).filter(|_| is_folder);
        (mode & !0o777 | access.mode(), Acls::new(Some(access), default))
    }

    fn edit(&self, is_default: bool, is_folder: bool, old: Option<&Acl>, base: &Acl) -> Option<Acl> {
        let (mut draft, mut is_edited, mut has_chosen_mask) = (Draft::of(old), false, false);
        for EntryEdit { tag, rights, keeps_runnable, .. } in
            self.entries.iter().filter(|it| it.is_default == is_default)
        {
            let runs = *keeps_runnable && (is_folder || draft.0.iter().any(|(_, rights)| rights & EXECUTE != 0));
            draft.take(tag);
            draft.0.extend(rights.map(|rights| (tag.clone(), rights | if runs { EXECUTE } else { 0 })));
            (is_edited, has_chosen_mask) = (true, has_chosen_mask || *tag == Tag::Mask);
        }
        let mut acl = draft.finish(base)?;
        if is_edited && !has_chosen_mask && (acl.mask.is_some() || !acl.named.is_empty()) {
            let of_all = acl.named.values().fold(acl.group, |all, rights| all | rights);
            acl.mask = Some(if self.keeps_mask { acl.mask.unwrap_or(acl.group) } else { of_all });
        }
        Some(acl)
    }
}
