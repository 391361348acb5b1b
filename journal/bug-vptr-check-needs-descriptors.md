# UBSan reported a valid object in a process without descriptors

**Found by** a run of CI, in which `ListenerTest.AcceptsAgainAfterRunningOutOfDescriptors` ended with "invalid vptr" and "memory cannot be
printed".

**Cause.** When UBSan first sees a pair of static and dynamic types, it tests whether the vtable is readable by writing it to a new
pipe, and takes a failure of `pipe` for an unreadable address. Earlier tests had usually put the pairs into its cache. Run alone on one
CPU, the test failed 150 times of 150. It is no use after free: ASan reports nothing, and a virtual call on a new object fails the same way.

**Fix.** Builds with UBSan link `cmake/vptr_check.cc`, which omits a check whose `pipe` fails. The test then passed 150 times of 150,
and a wrong downcast is still reported. It also covers the tests that take all descriptors of a worker or a client.

`-fno-sanitize=vptr` would lose the check everywhere. A suppression names the dynamic type, which is unknown in this case.

**Test.** `DescriptorShortageTest.SanitizerAcceptsTheFirstVirtualCallOfAType` fails under UBSan without the fix.
