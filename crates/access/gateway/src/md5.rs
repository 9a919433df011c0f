//! MD5 from AWS-LC, which TLS links already. It bounds the speed of a PUT, and that library's is in assembly.

use std::ptr::{NonNull, null_mut};

use aws_lc_sys::{
    EVP_DigestFinal_ex, EVP_DigestInit_ex, EVP_DigestUpdate, EVP_MD_CTX, EVP_MD_CTX_free, EVP_MD_CTX_new, EVP_md5,
};

pub struct Md5(NonNull<EVP_MD_CTX>);

// SAFETY: the context is ours alone, and is tied to no thread.
unsafe impl Send for Md5 {}

impl Md5 {
    pub fn new() -> Self {
        // SAFETY: it only allocates.
        let this = Self(NonNull::new(unsafe { EVP_MD_CTX_new() }).expect("there is memory"));
        // SAFETY: the context is new, and the algorithm is static.
        assert_eq!(unsafe { EVP_DigestInit_ex(this.0.as_ptr(), EVP_md5(), null_mut()) }, 1);
        this
    }

    pub fn update(&mut self, bytes: &[u8]) {
        // SAFETY: the context has been initialised, and the pointer and the length are one slice's.
        assert_eq!(unsafe { EVP_DigestUpdate(self.0.as_ptr(), bytes.as_ptr().cast(), bytes.len()) }, 1);
    }

    pub fn finish(self) -> [u8; 16] {
        let mut digest = [0; 16];
        // SAFETY: the context has been initialised, and it writes only the 16 bytes of an MD5.
        assert_eq!(unsafe { EVP_DigestFinal_ex(self.0.as_ptr(), digest.as_mut_ptr(), null_mut()) }, 1);
        digest
    }
}

impl Drop for Md5 {
    fn drop(&mut self) {
        // SAFETY: the context came from `EVP_MD_CTX_new`, and is not used again.
        unsafe { EVP_MD_CTX_free(self.0.as_ptr()) }
    }
}
