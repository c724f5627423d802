//! Serves the preloaded library's [messages](catena_bypass).

use std::sync::Arc;

use catena_bypass::{AnnounceTwin, Fill, Greeting, Message, OpenWindow};
use catena_client::{Handle, InodeId, Interrupt, ReadKind};
use catena_types::has_spare_cores;
use rustix::io::{Errno, Result};
use zerocopy::IntoBytes;

use super::Adapter;
use crate::bypass::descriptors;
use crate::bypass::windows::{FillRequest, Window};
use crate::fuse::abi::{InHeader, IoctlIn, IoctlOut, READ_LOCKOWNER, TransferIn};
use crate::fuse::{Arguments, person_of};

impl Adapter {
    pub(super) fn answer_ioctl(&self, header: InHeader, arguments: &mut Arguments) -> Result<Vec<u8>> {
        if !catena_bypass::is_command(arguments.clone().take::<IoctlIn>()?.command) {
            return self.ioctl(header, arguments);
        }
        let IoctlIn { handle, command, in_size, .. } = arguments.take()?;
        let message = arguments.bytes(in_size as usize)?;
        let answer = match command {
            Greeting::COMMAND => answer(message, |_| Ok(Greeting { answer: Greeting::ANSWER })),
            OpenWindow::COMMAND => answer(message, |request| self.open_window(header, request)),
            AnnounceTwin::COMMAND => answer(message, |request: AnnounceTwin| {
                self.announce_twin(header, Handle(handle)).map(|()| request)
            }),
            _ => Err(Errno::NOTTY),
        };
        Ok([IoctlOut::default().as_bytes(), &answer?].concat())
    }

    fn open_window(&self, header: InHeader, request: OpenWindow) -> Result<OpenWindow> {
        let socket = request.socket.try_into().map_err(|_| Errno::BADF)?;
        let send = |memory| descriptors::send(&self.inspections, header, socket, memory);
        Ok(OpenWindow { window: self.read_windows.open(header.uid, person_of(header), send)?, ..request })
    }

    /// Any other `READ` is an ordinary one, however far out its offset is.
    pub(super) fn window_named_by(&self, header: InHeader, read: &TransferIn) -> Option<Arc<Window>> {
        (read.transfer_flags & READ_LOCKOWNER != 0).then(|| self.read_windows.get(read.offset, header.uid))?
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
        let is_fill = command == u64::from(Fill::COMMAND) && read.size as usize == size_of::<Fill>();
        let message = Fill::parse(message.as_bytes()).filter(|_| is_fill).ok_or(Errno::NOTTY)?;
        let (inode, handle) = (InodeId(header.node), Handle(read.handle));
        self.sizes.follow(inode, handle)?;
        let request = FillRequest {
            message: &message,
            handle,
            read_kind: if read.flags & libc::O_DIRECT == 0 { ReadKind::Buffered } else { ReadKind::Direct },
            interrupt,
            overlaps: has_spare_cores(),
            show: &|bytes| self.show_bytes(inode, bytes, &mut || ()),
        };
        window.fill(&self.client, &request, |loan| reply(Fill { loan, ..message }.bytes()))
    }
}

fn answer<M: Message>(message: &[u8], serve: impl FnOnce(M) -> Result<M>) -> Result<Vec<u8>> {
    Ok(serve(M::parse(message).ok_or(Errno::INVAL)?)?.bytes().to_vec())
}
