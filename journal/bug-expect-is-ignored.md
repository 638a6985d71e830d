# `Expect: 100-continue` was ignored

A model tester of the environment sent the header to the API, waited, and was disconnected without a response. libcurl adds it to bodies over 1 MiB and waits 1 s, which was nearly the whole timeout of a large usage push.

The listener now sends status 100 once it has accepted the header, and an error instead if it has not. The project's client omits the header, because it costs a round trip, and a shard of 0.7.0 still ignores it.

`ServerTest.AsksForTheBodyOnlyOfAnAcceptableRequestThatExpectsContinue` shows it.
