//! Takes a request apart. One that is too short is `EINVAL`, never a panic.

use rustix::io::{Errno, Result};
use zerocopy::FromBytes;

use super::abi::InHeader;

#[derive(Clone)]
pub struct Request<'bytes> {
    pub header: InHeader,
    pub arguments: Arguments<'bytes>,
}

impl<'bytes> Request<'bytes> {
    pub fn parse(bytes: &'bytes [u8]) -> Result<Self> {
        let mut arguments = Arguments(bytes);
        Ok(Self { header: arguments.take()?, arguments })
    }
}

/// What is left of a request.
#[derive(Clone)]
pub struct Arguments<'bytes>(&'bytes [u8]);

impl<'bytes> Arguments<'bytes> {
    pub fn take<T: FromBytes>(&mut self) -> Result<T> {
        let (value, rest) = T::read_from_prefix(self.0).map_err(|_| Errno::INVAL)?;
        self.0 = rest;
        Ok(value)
    }

    pub fn bytes(&mut self, length: usize) -> Result<&'bytes [u8]> {
        self.0.split_off(..length).ok_or(Errno::INVAL)
    }

    pub fn name(&mut self) -> Result<&'bytes [u8]> {
        let length = self.0.iter().position(|&byte| byte == 0).ok_or(Errno::INVAL)?;
        Ok(&self.bytes(length + 1)?[..length])
    }
}

impl InHeader {
    /// It rises from request to request. The kernel sets the highest bit of one that it sends again.
    pub fn number(self) -> u64 {
        self.unique & !(1 << 63)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arguments_come_in_order_and_then_run_out() {
        let bytes = [&[0; 40][..], &7_u64.to_ne_bytes(), b"old\0new\0cut"].concat();
        let mut arguments = Request::parse(&bytes).unwrap().arguments;
        assert_eq!(arguments.take(), Ok(7_u64));
        assert_eq!([arguments.name(), arguments.name()], [Ok(&b"old"[..]), Ok(b"new")]);
        assert_eq!(arguments.name(), Err(Errno::INVAL));
        assert_eq!(arguments.take::<u64>(), Err(Errno::INVAL));
        assert_eq!(arguments.bytes(4), Err(Errno::INVAL));
        assert!(Request::parse(&bytes[..39]).is_err());
    }
}
