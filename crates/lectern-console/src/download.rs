//! Serves files of any size in byte ranges, within limits that protect the live streams.

use std::fs::File;
use std::io;
use std::net::IpAddr;
use std::ops::{Bound, Range};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::body::Body;
use axum::extract::{FromRef, FromRequestParts, Path, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use headers::{ContentLength, ContentRange, HeaderMapExt, IfRange, LastModified};
use lectern_station::StationHandle;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::classroom::read_cookie;
use crate::download_pacer::DownloadPacer;
use crate::error::ApiError;
use crate::fanout::Fanout;
use crate::listener::ClientAddress;
use crate::pool::{ConnectionPool, Permit};
use crate::shared_values::SharedValues;

const CHUNK_BYTES: u64 = 32 * 1024;
/// The number of threads that read one [`Disk`] for one listener.
const MAX_READER_COUNT: usize = 2;
/// What a hall's downloads share while it watches: about a tenth of its live traffic.
const BASE_RATE_KBPS: u64 = 10_000;
const RATE_PER_VIEWER_KBPS: u64 = 200;
/// A browser opens six connections to a host, and a student's vote needs one that no slow download occupies.
const MAX_COUNT_PER_STUDENT: usize = 4;
const ESCAPED_NAME_BYTES: &AsciiSet = &NON_ALPHANUMERIC.remove(b'.').remove(b'-').remove(b'_');

/// Where a file is. One that stalls delays no download from the other.
#[derive(Clone, Copy)]
pub(crate) enum Disk {
    Files,
    Recordings,
}

/// The permits of the threads that read one disk.
#[derive(Clone)]
struct DiskReaders(Arc<Semaphore>);

impl DiskReaders {
    /// The permit lasts until `operation` ends, even if the client has left.
    async fn access_disk<T: Send + 'static>(
        &self,
        operation: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<T> {
        let permit = self.0.clone().acquire_owned().await;
        Ok(tokio::task::spawn_blocking(move || (operation(), drop(permit)).0).await?)
    }
}

/// The downloads of one listener.
pub(crate) struct Downloads {
    /// Each download holds a file descriptor.
    pool: ConnectionPool,
    /// By [`Disk`].
    readers: [DiskReaders; 2],
    /// The viewers that share their network with the downloads.
    audience: Option<Arc<Fanout>>,
    pacer: DownloadPacer,
    /// Each download holds a reference to the value of its student's cookie.
    students: SharedValues<u128, ()>,
}

impl Downloads {
    /// While `audience` receives live media, all downloads share one limited rate.
    pub fn new(max_count: usize, audience: Option<Arc<Fanout>>) -> Arc<Self> {
        Arc::new(Self {
            pool: ConnectionPool::new(max_count),
            readers: [(); 2].map(|()| DiskReaders(Semaphore::new(MAX_READER_COUNT).into())),
            audience,
            pacer: DownloadPacer::new(),
            students: SharedValues::new(),
        })
    }

    /// Waits until `byte_count` more bytes fit the shared rate. Downloads take turns.
    async fn wait_for_capacity(&self, address: IpAddr, byte_count: u64) {
        let Some(audience) = self.audience.as_ref().filter(|fanout| fanout.has_streams()) else {
            return;
        };
        let rate_kbps = BASE_RATE_KBPS + RATE_PER_VIEWER_KBPS * audience.viewers.get_count() as u64;
        let duration = Duration::from_micros(byte_count * 8000 / rate_kbps);
        self.pacer.wait_for_turn(address, duration).await;
    }
}

/// A request for a file, which its listener has admitted.
pub(crate) struct DownloadRequest {
    downloads: Arc<Downloads>,
    address: IpAddr,
    permit: Permit,
    _student: Option<Arc<()>>,
    headers: HeaderMap,
}

impl<S: Sync> FromRequestParts<S> for DownloadRequest
where
    Arc<Downloads>: FromRef<S>,
{
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        let downloads = Arc::<Downloads>::from_ref(state);
        let address = ClientAddress::read(parts);
        let cookie = read_cookie(&parts.headers).filter(|_| downloads.audience.is_some());
        let student = cookie.map(|cookie| downloads.students.acquire_value(cookie));
        if student.as_ref().map_or(0, Arc::strong_count) > MAX_COUNT_PER_STUDENT {
            let message =
                format!("you have {MAX_COUNT_PER_STUDENT} downloads running; wait for one to end");
            return Err(ApiError::new(StatusCode::TOO_MANY_REQUESTS, message));
        }
        let permit = downloads.pool.acquire_permit(address).ok_or_else(|| {
            let limit = downloads.pool.capacity;
            let message = format!("{limit} downloads are running; try again in a minute");
            ApiError::new(StatusCode::SERVICE_UNAVAILABLE, message)
        })?;
        Ok(Self {
            downloads,
            address,
            permit,
            _student: student,
            headers: parts.headers.clone(),
        })
    }
}

impl DownloadRequest {
    /// Answers with the requested range of the file that `open_file` returns, to be saved as `name`.
    pub async fn serve_file(
        self,
        disk: Disk,
        name: &str,
        content_type: &'static str,
        open_file: impl FnOnce() -> Result<File, ApiError> + Send + 'static,
    ) -> Result<Response, ApiError> {
        let disk_readers = &self.downloads.readers[disk as usize];
        let (readers, runtime) = (disk_readers.clone(), Handle::current());
        let read_metadata = || {
            let file = open_file()?;
            let metadata = file.metadata()?;
            let file = OpenFile {
                write_time: metadata.modified()?,
                file: Some(file),
                readers,
                runtime,
            };
            Ok::<_, ApiError>((Arc::new(file), metadata.len()))
        };
        let (file, length) = disk_readers.access_disk(read_metadata).await??;
        let last_modified = LastModified::from(file.write_time.max(std::time::UNIX_EPOCH));
        let mut headers = build_headers(name, content_type);
        headers.typed_insert(last_modified);
        let (status, range) = match self.find_range(length, &last_modified) {
            None => (StatusCode::OK, 0..length),
            Some(range) if range.is_empty() => {
                headers.typed_insert(ContentRange::unsatisfied_bytes(length));
                (StatusCode::RANGE_NOT_SATISFIABLE, 0..0)
            }
            Some(range) => {
                let content_range = ContentRange::bytes(range.clone(), length);
                headers.typed_insert(content_range.expect("the range is not empty"));
                (StatusCode::PARTIAL_CONTENT, range)
            }
        };
        headers.typed_insert(ContentLength(range.end - range.start));
        let chunks = futures_util::stream::try_unfold((self, file, range), read_chunk);
        Ok((status, headers, Body::from_stream(chunks)).into_response())
    }

    /// Returns `None` for the whole file, which also answers a request for several ranges.
    fn find_range(&self, length: u64, last_modified: &LastModified) -> Option<Range<u64>> {
        let condition = self.headers.typed_get::<IfRange>();
        if condition.is_some_and(|condition| condition != IfRange::date((*last_modified).into())) {
            return None;
        }
        let header = self.headers.typed_get::<headers::Range>()?;
        match Vec::from_iter(header.satisfiable_ranges(length))[..] {
            [(Bound::Included(start), Bound::Included(last))] => {
                Some(start..last.saturating_add(1).min(length))
            }
            [(Bound::Included(start), _)] => Some(start..length),
            _ => None,
        }
    }
}

/// Closing a file can wait for its disk, so dropping this leaves that to a reader's thread.
struct OpenFile {
    file: Option<File>,
    /// The modification time at the start of the download.
    write_time: SystemTime,
    readers: DiskReaders,
    runtime: Handle,
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        let (file, readers) = (self.file.take(), self.readers.clone());
        (self.runtime).spawn(async move { readers.access_disk(|| drop(file)).await });
    }
}

type BodyState = (DownloadRequest, Arc<OpenFile>, Range<u64>);

async fn read_chunk(state: BodyState) -> io::Result<Option<(Bytes, BodyState)>> {
    let (mut request, file, range) = state;
    if range.is_empty() {
        return Ok(None);
    }
    if request.permit.is_evicted() {
        return Err(io::Error::other(
            "another client needs this download's permit",
        ));
    }
    let (offset, byte_count) = (range.start, CHUNK_BYTES.min(range.end - range.start));
    (request
        .downloads
        .wait_for_capacity(request.address, byte_count))
    .await;
    let (reader, mut data) = (file.clone(), vec![0; byte_count as usize]);
    let read_data = move || {
        let file = reader.file.as_ref().expect("the file is open");
        file.read_exact_at(&mut data, offset)?;
        match file.metadata()?.modified()? == reader.write_time {
            true => Ok(data),
            false => Err(io::Error::other(
                "the file was overwritten during its download",
            )),
        }
    };
    let data = file.readers.access_disk(read_data).await??;
    let rest = offset + byte_count..range.end;
    Ok(Some((data.into(), (request, file, rest))))
}

/// A browser saves the file. If it showed it, the sandbox would deny it scripts and this origin.
fn build_headers(name: &str, content_type: &'static str) -> HeaderMap {
    let name = utf8_percent_encode(name, ESCAPED_NAME_BYTES);
    let disposition = HeaderValue::try_from(format!("attachment; filename*=UTF-8''{name}"));
    let constants = [
        (header::ACCEPT_RANGES, "bytes"),
        (header::CONTENT_TYPE, content_type),
        (
            header::CONTENT_SECURITY_POLICY,
            "sandbox; default-src 'none'; frame-ancestors 'none'",
        ),
    ];
    let constants = constants.map(|(name, value)| (name, HeaderValue::from_static(value)));
    let mut headers = HeaderMap::from_iter(constants);
    headers.insert(
        header::CONTENT_DISPOSITION,
        disposition.expect("the name is percent-encoded"),
    );
    headers
}

/// Serves a received file as an attachment, which a browser never runs as a page.
pub(crate) async fn download_file(
    State(station): State<StationHandle>,
    Path(name): Path<String>,
    request: DownloadRequest,
) -> Result<Response, ApiError> {
    let file_name = name.clone();
    let open_file = move || Ok(station.open_received_file(&file_name)?);
    (request.serve_file(Disk::Files, &name, "application/octet-stream", open_file)).await
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn downloads_that_are_abandoned_on_a_stalled_disk_do_not_delay_the_other_disk() {
        let (downloads, address) = (Downloads::new(10, None), IpAddr::from([127, 0, 0, 1]));
        let create_request = || DownloadRequest {
            downloads: downloads.clone(),
            address,
            permit: downloads.pool.acquire_permit(address).unwrap(),
            _student: None,
            headers: HeaderMap::new(),
        };
        let _stalls = [(); MAX_READER_COUNT].map(|()| {
            let (sender, receiver) = std::sync::mpsc::channel();
            let open_file = move || receiver.recv().map_err(ApiError::bad_request);
            let download = create_request().serve_file(Disk::Files, "a", "text/plain", open_file);
            assert!(download.now_or_never().is_none());
            sender
        });
        let open_file = || Ok(tempfile::tempfile()?);
        let download = create_request().serve_file(Disk::Recordings, "b", "video/mp4", open_file);
        let result = tokio::time::timeout(Duration::from_secs(30), download).await;
        assert_eq!(result.unwrap().unwrap().status(), StatusCode::OK);
    }
}
