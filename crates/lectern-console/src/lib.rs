//! HTTP API and browser console.
