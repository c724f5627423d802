//! Serves the preloaded library's [messages](catena_bypass).

use std::sync::Arc;

use catena_bypass::mappings::{Offer, OpenLink};
use catena_bypass::{Fill, Greeting, Message, OpenWindow};
use catena_client::{Handle, Interrupt, ReadKind};
use catena_types::has_spare_cores;
use rustix::io::{Errno, Result};
use zerocopy::IntoBytes;

use super::{Adapter, encode};
use crate::bypass::descriptors;
use crate::bypass::windows::{FillRequest, Window};
use crate::fuse::Arguments;
use crate::fuse::abi::{InHeader, IoctlIn, IoctlOut, READ_LOCKOWNER, TransferIn};

impl Adapter {
    pub(super) fn answer_ioctl(&self, header: InHeader, arguments: &mut Arguments) -> Result<Vec<u8>> {
        if !catena_bypass::is_command(arguments.clone().take::<IoctlIn>()?.command) {
            return self.ioctl(header, arguments);
        }
        let IoctlIn { handle, command, .. } = arguments.take()?;
        Ok([IoctlOut::default().as_bytes(), &self.answer_message(header, handle, command, arguments)?]
            .concat())
    }

    pub(super) fn window_named_by(&self, read: &TransferIn) -> Option<Arc<Window>> {
        self.read_windows.get(read.offset).filter(|_| read.transfer_flags & READ_LOCKOWNER != 0)
    }

    /// Serves a `READ` at the offset that names `window`. Calls `reply` once, unless it fails.
    pub(super) fn answer_mail(
        &self,
        header: InHeader,
        read: &TransferIn,
        window: &Window,
        interrupt: &Interrupt,
        reply: &dyn Fn(&[u8]),
    ) -> Result<()> {
        let [command, message @ ..] = window.mail();
        let arguments = &mut Arguments(message.as_bytes());
        if command != u64::from(Fill::COMMAND) {
            return self.answer_message(header, read.handle, command as u32, arguments).map(|it| reply(&it));
        }
        let message: Fill = arguments.take()?;
        let request = FillRequest {
            message: &message,
            handle: Handle(read.handle),
            read_kind: if read.flags & libc::O_DIRECT == 0 { ReadKind::Buffered } else { ReadKind::Direct },
            interrupt,
            // A ring's thread shares its caller's core, and gets its next request as soon as it has replied.
            overlaps: !self.device.has_rings() && has_spare_cores(),
        };
        window.fill(&self.client, &request, |loan| reply(Fill { loan, ..message }.as_bytes()))
    }

    fn answer_message(
        &self,
        header: InHeader,
        handle: u64,
        command: u32,
        arguments: &mut Arguments,
    ) -> Result<Vec<u8>> {
        let mappings = self.mappings.as_ref().ok_or(Errno::NOTTY);
        match command {
            Greeting::COMMAND => answer(arguments, |_| Ok(Greeting { answer: Greeting::ANSWER })),
            OpenWindow::COMMAND => answer(arguments, |request: OpenWindow| {
                let socket = request.socket.try_into().map_err(|_| Errno::BADF)?;
                let send = |memory| descriptors::send(&self.inspections, header, socket, memory);
                Ok(OpenWindow { window: self.read_windows.open(header.uid, send)?, ..request })
            }),
            OpenLink::COMMAND => answer(arguments, |request: OpenLink| {
                let exchange = |socket| {
                    descriptors::send(&self.inspections, header, request.socket, socket)?;
                    descriptors::take_userfaultfd(&self.inspections, header, request.faults)
                };
                Ok(OpenLink { link: mappings?.open_link(exchange)?, ..request })
            }),
            Offer::COMMAND => answer(arguments, |offer| mappings?.answer(Handle(handle), offer)),
            _ => Err(Errno::NOTTY),
        }
    }
}

fn answer<M: Message>(arguments: &mut Arguments, serve: impl FnOnce(M) -> Result<M>) -> Result<Vec<u8>> {
    serve(arguments.take()?).map(encode)
}
