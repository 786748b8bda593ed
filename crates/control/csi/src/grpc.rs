//! Unary gRPC on a Unix socket. CSI has no streams, and each call here blocks on a thread of its own.
//!
//! A call runs to its end even if its caller has given up.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::{BufMut, Bytes};
use h2::RecvStream;
use h2::server::SendResponse;
use http::{HeaderMap, Request, Response};
use parvol_api::remote::CallError;
use parvol_api::{ErrorCode, Failure};
use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};
use prost::Message;
use tokio::net::{UnixListener, UnixStream};
use tracing::{info, warn};

const MAX_REQUEST_BYTES: usize = 1 << 20;
/// A flag for compression, and the length.
const PREFIX_BYTES: usize = 5;
/// Calls that change nothing, and are too frequent for the log, have one of these in their names.
const QUESTIONS: [&str; 3] = ["Get", "List", "Probe"];
const ESCAPED: &AsciiSet = &CONTROLS.add(b'%');

/// gRPC's status codes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Code {
    InvalidArgument = 3,
    NotFound = 5,
    AlreadyExists = 6,
    PermissionDenied = 7,
    ResourceExhausted = 8,
    FailedPrecondition = 9,
    Aborted = 10,
    OutOfRange = 11,
    Unimplemented = 12,
    Internal = 13,
    Unavailable = 14,
}

#[derive(Debug, thiserror::Error)]
#[error("{1}")]
struct Status(Code, String);

impl Code {
    pub fn because(self, sentence: impl Into<String>) -> anyhow::Error {
        Status(self, sentence.into()).into()
    }

    pub fn of(error: &anyhow::Error) -> Self {
        let of_call = error.downcast_ref().map(CallError::code);
        match of_call.or(error.downcast_ref().map(|it: &Failure| it.code)) {
            None => error.downcast_ref().map_or(Self::Internal, |it: &Status| it.0),
            Some(ErrorCode::Invalid) => Self::InvalidArgument,
            Some(ErrorCode::Forbidden) => Self::PermissionDenied,
            Some(ErrorCode::NotFound) => Self::NotFound,
            Some(ErrorCode::Exists) => Self::AlreadyExists,
            Some(ErrorCode::InUse | ErrorCode::Refused) => Self::FailedPrecondition,
            Some(ErrorCode::NoRoom) => Self::ResourceExhausted,
            // After any other code the provisioner takes it that nothing was made, and would never delete that.
            Some(_) => Self::Unavailable,
        }
    }
}

/// Fails if a field that CSI requires is empty.
pub fn require(fields: &[(&str, &str)]) -> Result<()> {
    fields.iter().find(|(_, value)| value.is_empty()).map_or(Ok(()), |(name, _)| Err(missing(name)))
}

pub fn missing(field: &str) -> anyhow::Error {
    Code::InvalidArgument.because(format!("the request has no {field}"))
}

/// One call, such as `Node/NodeGetInfo`.
pub struct Call<'a> {
    pub method: &'a str,
    pub message: &'a [u8],
}

impl Call<'_> {
    pub fn answer<In: Message + Default, Out: Message>(
        &self,
        handle: impl FnOnce(In) -> Result<Out>,
    ) -> Result<Vec<u8>> {
        let request =
            In::decode(self.message).map_err(|error| Code::InvalidArgument.because(error.to_string()))?;
        Ok(handle(request)?.encode_to_vec())
    }
}

pub trait Service: Send + Sync + 'static {
    fn handle(&self, call: &Call) -> Result<Vec<u8>>;
}

pub async fn serve(socket: &Path, service: impl Service) -> Result<()> {
    std::fs::remove_file(socket).ok();
    let listener = UnixListener::bind(socket).with_context(|| format!("cannot make {}", socket.display()))?;
    let service = Arc::new(service);
    loop {
        tokio::spawn(serve_connection(listener.accept().await?.0, service.clone()));
    }
}

async fn serve_connection(stream: UnixStream, service: Arc<dyn Service>) -> Result<()> {
    let mut connection = h2::server::handshake(stream).await?;
    while let Some((request, reply)) = connection.accept().await.transpose()? {
        tokio::spawn(serve_call(request, reply, service.clone()));
    }
    Ok(())
}

async fn serve_call(
    request: Request<RecvStream>,
    mut reply: SendResponse<Bytes>,
    service: Arc<dyn Service>,
) -> Result<()> {
    let (head, body) = request.into_parts();
    let frame = read_frame(body).await;
    let answer = tokio::task::spawn_blocking(move || {
        let method = head.uri.path().trim_start_matches("/csi.v1.");
        let is_logged = !QUESTIONS.iter().any(|it| method.contains(it));
        if is_logged {
            info!("{method} begins");
        }
        let answer =
            frame.and_then(|frame| service.handle(&Call { method, message: &frame[PREFIX_BYTES..] }));
        match &answer {
            Ok(_) if is_logged => info!("{method} is done"),
            Ok(_) => {}
            Err(error) => warn!("{method}: {error:#}"),
        }
        answer
    });
    let answer = answer.await.unwrap_or_else(|panic| Err(panic.into()));
    let mut stream = reply
        .send_response(Response::builder().header("content-type", "application/grpc").body(())?, false)?;
    let mut trailers = HeaderMap::new();
    match answer {
        Ok(message) => {
            stream.send_data(frame_of(&message), false)?;
            trailers.insert("grpc-status", 0.into());
        }
        Err(error) => {
            trailers.insert("grpc-status", (Code::of(&error) as u16).into());
            trailers.insert(
                "grpc-message",
                utf8_percent_encode(&format!("{error:#}"), ESCAPED).to_string().parse()?,
            );
        }
    }
    Ok(stream.send_trailers(trailers)?)
}

async fn read_frame(mut body: RecvStream) -> Result<Vec<u8>> {
    let mut frame = Vec::new();
    while let Some(part) = body.data().await.transpose()? {
        body.flow_control().release_capacity(part.len())?;
        frame.extend(part);
        if frame.len() > MAX_REQUEST_BYTES {
            return Err(Code::ResourceExhausted.because("the request is over 1 MiB"));
        }
    }
    let is_whole = frame.get(PREFIX_BYTES..).is_some_and(|message| frame_of(message) == frame);
    is_whole
        .then_some(frame)
        .ok_or_else(|| Code::InvalidArgument.because("send one whole message, uncompressed"))
}

fn frame_of(message: &[u8]) -> Bytes {
    let mut frame = vec![0];
    frame.put_u32(message.len() as u32);
    frame.extend(message);
    frame.into()
}

#[cfg(test)]
mod tests {
    use bpfman_csi::v1::GetPluginInfoResponse;

    use super::*;

    struct Identity;

    impl Service for Identity {
        fn handle(&self, call: &Call) -> Result<Vec<u8>> {
            crate::identity::handle(call)
        }
    }

    /// The answer's frame, status and sentence.
    fn call(method: &str, frame: Bytes) -> (Vec<u8>, String, String) {
        let exchange = async {
            let (near, far) = UnixStream::pair()?;
            tokio::spawn(serve_connection(far, Arc::new(Identity)));
            let (mut client, connection) = h2::client::handshake(near).await?;
            tokio::spawn(connection);
            let request = Request::post(format!("http://localhost/csi.v1.{method}")).body(())?;
            let (response, mut stream) = client.send_request(request, false)?;
            stream.send_data(frame, true)?;
            let (mut body, mut answer) = (response.await?.into_body(), Vec::new());
            while let Some(part) = body.data().await {
                answer.extend(part?);
            }
            let trailers = body.trailers().await?.context("no trailers")?;
            let text = |name| trailers.get(name).map_or("", |it| it.to_str().unwrap()).to_owned();
            anyhow::Ok((answer, text("grpc-status"), text("grpc-message")))
        };
        tokio::runtime::Runtime::new().unwrap().block_on(exchange).unwrap()
    }

    #[test]
    fn a_call_gets_its_answer_and_bad_input_gets_a_status() {
        let (frame, status, _) = call("Identity/GetPluginInfo", frame_of(&[]));
        assert_eq!(status, "0");
        assert_eq!(
            GetPluginInfoResponse::decode(&frame[PREFIX_BYTES..]).unwrap().name,
            crate::identity::DRIVER
        );
        assert_eq!(
            call("Node/100%", frame_of(&[])),
            (vec![], "12".into(), "this driver has no Node/100%25".into())
        );
        for garbled in [&[][..], &[0, 0, 0, 0, 9], &[1, 0, 0, 0, 0], &[0, 0, 0, 0, 1, 255]] {
            assert_eq!(call("Identity/Probe", garbled.into()).1, "3", "{garbled:?}");
        }
    }

    #[test]
    fn an_error_that_may_have_left_a_volume_is_not_final() {
        let code = |error: anyhow::Error| Code::of(&error.context("while making it"));
        assert_eq!(code(CallError::Unreachable("down".into()).into()), Code::Unavailable);
        assert_eq!(code(ErrorCode::Failed.because("killed").into()), Code::Unavailable);
        assert_eq!(code(ErrorCode::NoRoom.because("full").into()), Code::ResourceExhausted);
        assert_eq!(code(Code::Aborted.because("busy")), Code::Aborted);
    }
}
