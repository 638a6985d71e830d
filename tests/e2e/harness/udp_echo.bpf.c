// An XDP program that returns each UDP datagram for port 7 (XDP_TX) or port 8 (a redirect).

#include <linux/bpf.h>

#define MAC_SIZE 6
#define IP_OFFSET 14
#define UDP_OFFSET (IP_OFFSET + 20)

static long (*const redirect)(__u32 interface_index, __u64 flags) = (void*)BPF_FUNC_redirect;

// Exchanges two adjacent fields, which changes no checksum.
static inline __attribute__((always_inline)) void swap_fields(__u8* first, int size) {
  for (int index = 0; index < size; ++index) {
    const __u8 byte = first[index];
    first[index] = first[size + index];
    first[size + index] = byte;
  }
}

__attribute__((section("xdp"))) int echo_udp(struct xdp_md* context) {
  __u8* frame = (__u8*)(long)context->data;
  if (frame + UDP_OFFSET + 8 > (__u8*)(long)context->data_end) return XDP_PASS;
  const int port = frame[UDP_OFFSET + 2] << 8 | frame[UDP_OFFSET + 3];
  if (frame[IP_OFFSET + 9] != 17 || (port != 7 && port != 8)) return XDP_PASS;
  swap_fields(frame, MAC_SIZE);
  swap_fields(frame + IP_OFFSET + 12, 4);
  swap_fields(frame + UDP_OFFSET, 2);
  return port == 7 ? XDP_TX : redirect(context->ingress_ifindex, 0);
}
