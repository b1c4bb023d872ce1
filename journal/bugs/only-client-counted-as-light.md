# A flash crowd fetched its file twice at one gateway

- **Found by** `TestFlashCrowdFetchesOncePerGateway`, in 7 of 25 runs after the admission was replaced.
- **Cause.** A client's demand and the total are two atomic counters. A call that was preempted between them found the only client lighter than the mean. A light client's read may not be dropped, so it does not share a fetch that may.
- **Fix.** A client is light only beside another. None of 40 runs failed afterwards.
- **Test.** `TestOnlyClientIsNotLightWhenItsOtherRequestsAreCountedFirst`.
- **Cost.** None. Light and other clients together still fetch an uncached file at most twice.
