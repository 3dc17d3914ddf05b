# One outage during an upload kept a meter out for a day

An independent model that tested the clients found this. It dropped all packets after 4 KB of a ciphertext, and the meter reported `slow_link` in the later rounds, also after a restart.
The meter had counted its response timeout as transfer time, which made the outage look like a weak uplink.

The time after a connection's last acknowledgment, which the kernel reports, no longer counts. Ignoring every transfer that ends in a timeout was rejected, because one on a weak uplink may end that way too.
`TestOutageIsNoWeakUplink` shows it. The cost is one system call per connection.
