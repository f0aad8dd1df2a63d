//! Any file packets, and any damage to an incomplete file, store nothing but visible regular files.

#![no_main]

use std::fs::File;
use std::os::unix::fs::FileExt;

use lectern_files::FileStore;
use lectern_types::LocalTime;
use lectern_wire::file::{FileBody, FileDescriptor, FileSymbol};
use libfuzzer_sys::arbitrary::{self, Arbitrary};

const QUOTA_BYTES: u64 = 1 << 20;

#[derive(Arbitrary, Debug)]
enum Step<'a> {
    Body(&'a [u8]),
    Descriptor {
        name: &'a str,
        size_bytes: u16,
        block_symbol_count: u8,
    },
    /// A symbol of the newest descriptor's file.
    Symbol {
        block_index: u8,
        symbol_id: u32,
        byte: u8,
    },
    /// Overwrites a part of each incomplete file, and restarts.
    PowerLoss {
        offset: u16,
        data: &'a [u8],
    },
}

libfuzzer_sys::fuzz_target!(|steps: Vec<Step<'_>>| {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("files");
    let mut store = FileStore::open(&directory, QUOTA_BYTES).unwrap();
    let mut file_id = lectern_wire::file::FileId(0);
    for (index, step) in steps.into_iter().take(64).enumerate() {
        let body = match step {
            Step::Body(body) => body.to_vec(),
            Step::Descriptor {
                name,
                size_bytes,
                block_symbol_count,
            } => {
                let descriptor = FileDescriptor {
                    transfer_nonce: index as u32,
                    size_bytes: size_bytes.into(),
                    symbol_bytes: 1024,
                    block_symbol_count: block_symbol_count.into(),
                    // Symbols of zeros then give a file that passes its check.
                    hash: digest_zeros(size_bytes.into()),
                    name: name.into(),
                };
                file_id = descriptor.get_id();
                FileBody::Descriptor(descriptor).to_bytes()
            }
            Step::Symbol {
                block_index,
                symbol_id,
                byte,
            } => FileBody::Symbol(FileSymbol {
                file_id,
                block_index: block_index.into(),
                symbol_id: symbol_id >> 8,
                data: &[byte; 1024],
            })
            .to_bytes(),
            Step::PowerLoss { offset, data } => {
                drop(store);
                for entry in directory.join(".lectern/partial").read_dir().unwrap() {
                    let file = File::options().write(true).open(entry.unwrap().path());
                    file.unwrap().write_all_at(data, offset.into()).unwrap();
                }
                store = FileStore::open(&directory, QUOTA_BYTES).unwrap();
                Vec::new()
            }
        };
        let now = LocalTime::from_micros(1_000_000 * index as i64);
        store.run_step(now, [body]);
        while store.run_step(now, []) {}
        let view = store.get_view(now);
        assert!(view.used_bytes <= QUOTA_BYTES);
        assert_eq!(
            directory.read_dir().unwrap().count(),
            1 + view.received.len()
        );
        assert_eq!(parent.path().read_dir().unwrap().count(), 1);
    }
});

fn digest_zeros(byte_count: usize) -> [u8; 32] {
    let digest = ring::digest::digest(&ring::digest::SHA256, &vec![0; byte_count]);
    digest.as_ref().try_into().unwrap()
}
