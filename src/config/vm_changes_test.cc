#include "config/vm_changes.h"

#include <gmock/gmock.h>

#include "os/file.h"
#include "os/testing/temporary_directory.h"

namespace shardnat::config {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

VmConfig MakeVm(uint64_t id, uint32_t move_counter = 0) {
  return {{{.vm = VmId{id},
            .tenant = TenantId{1},
            .inside_address = {0x0a000002},
            .move_counter = move_counter}},
          {{"eth0", fmt::format("/run/netns/vm '{}\"", id)}}};
}

TEST(VmChangesTest, ChangesSurviveARestart) {
  const os::TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "state" / "vms.toml";
  const std::vector configured = {MakeVm(1), MakeVm(2)};
  VmChanges changes = VmChanges::Load(path).value();
  os::StateFile file(path);
  ASSERT_TRUE(changes.Save(file).ok());
  EXPECT_EQ(VmChanges::Load(path).value().ApplyTo(configured), configured);

  ASSERT_TRUE(changes.DetachVm(VmId{1}, configured).ok());
  ASSERT_TRUE(changes.AttachVm(MakeVm(3), configured).ok());
  ASSERT_TRUE(changes.Save(file).ok());
  EXPECT_THAT(VmChanges::Load(path).value().ApplyTo(configured), ElementsAre(MakeVm(2), MakeVm(3)));
}

TEST(VmChangesTest, TapDeviceSurvivesARestart) {
  const os::TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "vms.toml";
  std::vector vms = {MakeVm(1), MakeVm(2)};
  vms[0].device = ParseVmDevice({.tap = "tap1"}).value();
  vms[1].device =
      ParseVmDevice({.tap = "tap2", .local_prefixes = {"10.0.0.0/8", "192.0.2.1/32"}}).value();
  VmChanges changes;
  for (const VmConfig& vm : vms) ASSERT_TRUE(changes.AttachVm(vm, {}).ok());
  os::StateFile file(path);
  ASSERT_TRUE(changes.Save(file).ok());
  EXPECT_EQ(VmChanges::Load(path).value().ApplyTo({}), vms);
}

TEST(VmChangesTest, FileAboveTheLimitOfAConfigurationSurvivesARestart) {
  const os::TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "vms.toml";
  std::vector<VmConfig> vms;
  VmChanges changes;
  for (uint64_t id = 1; id <= 300; ++id) {
    vms.emplace_back(MakeVm(id)).device.network_namespace += std::string(4000, 'x');
    ASSERT_TRUE(changes.AttachVm(vms.back(), {}).ok());
  }
  os::StateFile file(path);
  ASSERT_TRUE(changes.Save(file).ok());
  ASSERT_GT(file_size(path), Source().max_byte_count);
  EXPECT_EQ(VmChanges::Load(path).value().ApplyTo({}), vms);

  VmConfig unreadable = MakeVm(301);
  unreadable.device.network_namespace += std::string(2000, '\1');  // Each is escaped.
  ASSERT_TRUE(changes.AttachVm(unreadable, {}).ok());
  EXPECT_FALSE(changes.Save(file).ok());
  EXPECT_EQ(VmChanges::Load(path).value().ApplyTo({}), vms);
}

TEST(VmChangesTest, GreaterMoveCounterWins) {
  VmChanges changes;
  ASSERT_TRUE(changes.DetachVm(VmId{1}, {MakeVm(1)}).ok());
  EXPECT_THAT(changes.ApplyTo({MakeVm(1)}), IsEmpty());
  EXPECT_THAT(changes.ApplyTo({MakeVm(1, 2)}), ElementsAre(MakeVm(1, 2)));
  EXPECT_FALSE(changes.AttachVm(MakeVm(1, 1), {MakeVm(1, 2)}).ok());
}

TEST(VmChangesTest, RefreshedVmFollowsItsEntryAfterARestart) {
  const os::TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "vms.toml";
  VmChanges changes;
  ASSERT_TRUE(changes.AttachVm(MakeVm(2, 1), {MakeVm(1), MakeVm(2)}).ok());
  for (const VmConfig& vm : {MakeVm(1, 1), MakeVm(1, 2), MakeVm(2, 2)}) {
    ASSERT_TRUE(changes.RefreshVm(vm, {MakeVm(1), MakeVm(2)}).ok());
  }
  os::StateFile file(path);
  ASSERT_TRUE(changes.Save(file).ok());
  changes = VmChanges::Load(path).value();
  EXPECT_THAT(changes.ApplyTo({}), ElementsAre(MakeVm(2, 2)));
  const DeviceLocation device{"eth1"};
  EXPECT_THAT(changes.ApplyTo({{MakeVm(1).attachment, device}}),
              ElementsAre(VmConfig{MakeVm(1, 2).attachment, device}, MakeVm(2, 2)));
}

TEST(VmChangesTest, RefusesToDetachAnUnknownVm) {
  EXPECT_TRUE(absl::IsNotFound(VmChanges().DetachVm(VmId{2}, {MakeVm(1)})));
}

TEST(VmChangesTest, RefusesAnotherFormatVersion) {
  const os::TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "vms.toml";
  ASSERT_TRUE(os::WriteFileAtomically(path, "version = 2").ok());
  EXPECT_TRUE(absl::IsFailedPrecondition(VmChanges::Load(path).status()));
}

}  // namespace
}  // namespace shardnat::config
