//! Replaces functions of the C library.

use core::ffi::{CStr, c_void};
use core::sync::atomic::{AtomicPtr, Ordering::Relaxed};

use crate::c_library::{RTLD_NEXT, dlsym};

/// Before glibc 2.34, only a program with threads has it.
pub static TEST_CANCEL: Next = Next::new("pthread_testcancel\0");

/// The function that a replacement hides.
pub struct Next(&'static CStr, AtomicPtr<c_void>);

impl Next {
    /// `name` ends with a zero.
    pub const fn new(name: &'static str) -> Self {
        let Ok(name) = CStr::from_bytes_with_nul(name.as_bytes()) else { panic!("the name lacks its zero") };
        Self(name, AtomicPtr::new(core::ptr::null_mut()))
    }

    /// Null until [`Self::find`] has succeeded.
    pub fn known(&self) -> *mut c_void {
        self.1.load(Relaxed)
    }

    /// Null if the C library has no such function.
    pub extern "C" fn find(&self) -> *mut c_void {
        if self.known().is_null() {
            // SAFETY: the name is a C string.
            self.1.store(unsafe { dlsym(RTLD_NEXT, self.0.as_ptr()) }, Relaxed);
        }
        self.known()
    }
}

/// Exports each name. A body that gives `None` leaves the call to the C library's function of the first name. The others must
/// be its aliases. `cancellable` marks the calls in which a thread may be cancelled.
///
/// Cancelling a thread unwinds its stack from inside the C library. So the exported function's frame has nothing to clean up,
/// and the body has a frame of its own.
macro_rules! replace {
    (cancellable: $is_cancellable:literal; $(fn [$first:ident $(, $alias:ident)*] $parameters:tt -> $result:ty $body:block)*) => {
        $(
            $crate::next::replace!(@one $is_cancellable $first $first $parameters -> $result $body);
            $($crate::next::replace!(@one $is_cancellable $first $alias $parameters -> $result $body);)*
        )*
    };
    (@one $is_cancellable:literal $first:ident $name:ident ($($parameter:ident: $type:ty),*) -> $result:ty $body:block) => {
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($parameter: $type),*) -> $result {
            use ::core::{ffi::c_void, mem::transmute};
            use $crate::next::{Next, TEST_CANCEL};
            static NEXT: Next = Next::new(concat!(stringify!($first), "\0"));
            // The first call may come from a signal handler, where a search is not safe.
            #[used]
            #[unsafe(link_section = ".init_array")]
            static AT_START: extern "C" fn() = find;
            extern "C" fn find() {
                TEST_CANCEL.find();
                NEXT.find();
            }
            #[inline(never)]
            extern "C" fn serve(outcome: &mut Option<$result>, $($parameter: $type),*) {
                *outcome = $body;
            }
            if $is_cancellable && !TEST_CANCEL.known().is_null() {
                // SAFETY: that is its signature, and the function that this replaces may be cancelled too.
                unsafe { transmute::<*mut c_void, extern "C" fn()>(TEST_CANCEL.known())() };
            }
            let mut outcome = None;
            serve(&mut outcome, $($parameter),*);
            if let Some(outcome) = outcome {
                return outcome;
            }
            if NEXT.find().is_null() {
                // SAFETY: the pointer is to this thread's `errno`.
                unsafe { *$crate::c_library::__errno_location() = ::rustix::io::Errno::NOSYS.raw_os_error() };
                return -1_isize as $result;
            }
            type Function = unsafe extern "C" fn($($type),*) -> $result;
            // SAFETY: the C library's function has this signature, and gets its caller's arguments.
            unsafe { transmute::<*mut c_void, Function>(NEXT.known())($($parameter),*) }
        }
    };
}
pub(crate) use replace;
