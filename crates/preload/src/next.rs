//! Replaces functions of the C library.

use std::ffi::{CStr, c_void};
use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};

unsafe extern "C" {
    pub fn pthread_testcancel();
}

/// The function that a replacement hides.
pub struct Next(&'static CStr, AtomicPtr<c_void>);

impl Next {
    /// `name` ends with a zero.
    pub const fn new(name: &'static str) -> Self {
        let Ok(name) = CStr::from_bytes_with_nul(name.as_bytes()) else { panic!("the name lacks its zero") };
        Self(name, AtomicPtr::new(std::ptr::null_mut()))
    }

    pub extern "C" fn address(&self) -> *mut c_void {
        if self.1.load(Relaxed).is_null() {
            // SAFETY: the name is a C string.
            self.1.store(unsafe { libc::dlsym(libc::RTLD_NEXT, self.0.as_ptr()) }, Relaxed);
        }
        self.1.load(Relaxed)
    }
}

/// Exports each name, as a call in which a thread may be cancelled. A body that gives `None` leaves the call to the C library.
///
/// Cancelling a thread unwinds its stack from inside the C library. So the exported function's frame has nothing to clean up,
/// and the body has a frame of its own.
macro_rules! replace {
    ($(fn [$($name:ident),+] $parameters:tt -> $result:ty $body:block)*) => {
        $($($crate::next::replace!(@one true $name $parameters -> $result $body);)+)*
    };
    (never cancelled: $(fn [$($name:ident),+] $parameters:tt -> $result:ty $body:block)*) => {
        $($($crate::next::replace!(@one false $name $parameters -> $result $body);)+)*
    };
    (@one $may_be_cancelled:literal $name:ident ($($parameter:ident: $type:ty),*) -> $result:ty $body:block) => {
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($parameter: $type),*) -> $result {
            static NEXT: $crate::next::Next = $crate::next::Next::new(concat!(stringify!($name), "\0"));
            // The first call may come from a signal handler, where a search is not safe.
            #[used]
            #[unsafe(link_section = ".init_array")]
            static AT_START: extern "C" fn() = find;
            extern "C" fn find() {
                NEXT.address();
            }
            #[inline(never)]
            extern "C" fn serve(outcome: &mut Option<$result>, $($parameter: $type),*) {
                *outcome = $body;
            }
            if $may_be_cancelled {
                // SAFETY: the function that this replaces may be cancelled too.
                unsafe { $crate::next::pthread_testcancel() };
            }
            let mut outcome = None;
            serve(&mut outcome, $($parameter),*);
            if let Some(outcome) = outcome {
                return outcome;
            }
            type Function = unsafe extern "C" fn($($type),*) -> $result;
            // SAFETY: the C library's function has this signature, and gets its caller's arguments.
            unsafe { std::mem::transmute::<*mut std::ffi::c_void, Function>(NEXT.address())($($parameter),*) }
        }
    };
}
pub(crate) use replace;
