#include "fastpath/kernel/kernel_fast_path.h"

#include <bpf/libbpf.h>
#include <gtest/gtest.h>
#include <net/if.h>

#include "os/testing/network_namespace_fixture.h"

namespace shardnat::fastpath {
namespace {

using KernelFastPathTest = os::NetworkNamespaceFixture;

bool HasProgram(const char* interface_name) {
  uint32_t id = 0;
  EXPECT_EQ(bpf_xdp_query_id(static_cast<int>(if_nametoindex(interface_name)), 0, &id), 0);
  return id != 0;
}

TEST_F(KernelFastPathTest, DetachesOnlyTheProgramOfAnEarlierShard) {
  RunCommand("ip link add uplink up type veth peer name other");
  EXPECT_EQ(KernelFastPath::DetachFrom("uplink"), absl::OkStatus());
  {
    Random random(1);
    const auto path = KernelFastPath::Load({.session_capacity = 8, .vm_capacity = 8}, {},
                                           /*queue_byte_count=*/4096, random);
    ASSERT_EQ(path.status(), absl::OkStatus());
    ASSERT_EQ(path->object().AttachTo("uplink"), absl::OkStatus());
  }
  EXPECT_EQ(bpf::DetachProgram("uplink", "another_program"), absl::OkStatus());
  EXPECT_TRUE(HasProgram("uplink"));
  EXPECT_EQ(KernelFastPath::DetachFrom("uplink"), absl::OkStatus());
  EXPECT_FALSE(HasProgram("uplink"));
}

}  // namespace
}  // namespace shardnat::fastpath
