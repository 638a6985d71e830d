# A VM's own device is the attachment

## Problem

A hypervisor's VM needed a TUN device, two routing tables, two rules, an nftables table and three sysctls, and then its DHCP was dropped.

## Choices

| Question | Options | Choice |
|---|---|---|
| Which frames does the gateway take? | Those for its MAC address; all IPv4 that is not listed | The second. Under the first, a VM reaches the host's stack with any other MAC address |
| Who has the list? | The host; the attachment | The attachment, because tenants' private networks differ, and a move must keep them. 16 words in the device's entry need no lookup |
| Which DHCP passes? | Any to port 67; broadcast and 169.254.0.1 | The second. A host that forwards would route the first into the underlay. A renewal to an unlisted server fails, and the client rebinds by broadcast |
| IPv6? | Pass; drop | Drop. Without a bridge, a link-local address reaches every service of the host |
| After a detach? | Remove the program; keep it | Keep it, so that a running VM stays confined |
| The VM's MAC address? | An option; learn it | Learn it from frames with the VM's IP address. After a move the server may speak first, so the agent sends ARP requests until it is known |

## What failed

The verifier refuses unaligned access to the stack, so the frame's head is in the CPU's map entry.
