//! Credentials, TLS connections and calls.
