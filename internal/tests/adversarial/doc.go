// Package adversarial contains only tests. They run the real meter, key holder and verifier against
// servers and stolen meters that deviate from the protocol, and check that the attacker obtains
// nothing. Every attack has a control: the same script without the deviation, which must succeed.
//
// Most tests use a scripted server without sockets, in a [testing/synctest] bubble. When every
// goroutine of the bubble is blocked, the meters have sent everything that they will ever send, so
// "no message" is checked without a timeout. One honest round is recorded with a snapshot of every
// meter's disk after each step; an attack resumes from a snapshot and boots only the meters that it
// needs. The tests in cluster_test.go use the real servers instead.
package adversarial
