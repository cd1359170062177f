#include "resizing/resizer.h"

#include <algorithm>

#include "resizing/size_controller.h"
#include "resizing/sql_objects.h"

namespace tusker::resizing {
namespace {

// The maximum can be raised while the compute runs. Address space costs nothing until it is used.
constexpr int kMinReservedUnits = 1024;

}  // namespace

buffer::BufferPoolOptions MakePoolOptions(const control::ComputeConfig& config,
                                          io::EventLoop& background_loop) {
  const UnitScale scale{config.assignment.pool_bytes_per_unit};
  return {
      .limit_bytes = scale.GetPoolLimitBytes(config.initial_units),
      .max_limit_bytes = scale.GetPoolLimitBytes(std::max(config.assignment.max_units, kMinReservedUnits)),
      .expected_limit_bytes =
          scale.GetPoolLimitBytes(std::max(config.assignment.max_units, kMinExpectedUnits)),
      .background_loop = &background_loop};
}

Resizer::Resizer(io::EventLoop& background_loop, buffer::BufferPool& pool, memory::Accountant& accountant,
                 ResizeHost& host, const control::ComputeConfig& config)
    : controller_(std::make_unique<SizeController>(background_loop, pool, accountant, host, config)) {}

Resizer::~Resizer() = default;

void Resizer::Start() { controller_->Start(); }

void Resizer::SetAssignment(const control::Assignment& assignment) {
  controller_->UpdateMailbox([&](SizeController::Mailbox& mailbox) { mailbox.assignment = assignment; });
}

void Resizer::SetGrant(int units, const std::string& shortage) {
  controller_->UpdateMailbox([&](SizeController::Mailbox& mailbox) {
    mailbox.granted_units = units;
    mailbox.shortage = shortage;
  });
}

void Resizer::SetHostShortage(const std::string& shortage) {
  controller_->UpdateMailbox([&](SizeController::Mailbox& mailbox) { mailbox.host_shortage = shortage; });
}

void Resizer::RequestShrink(const control::ShrinkRequest& request) {
  controller_->UpdateMailbox([&](SizeController::Mailbox& mailbox) { mailbox.shrink_request = request; });
}

void Resizer::SetLoadingUnits(int units) {
  controller_->UpdateMailbox([&](SizeController::Mailbox& mailbox) { mailbox.loading_units = units; });
}

void Resizer::SetLoadingCatalog(bool is_loading) {
  controller_->UpdateMailbox(
      [&](SizeController::Mailbox& mailbox) { mailbox.is_loading_catalog = is_loading; });
}

void Resizer::AddReplicaDemand(int64_t working_set_bytes, int max_growth_units) {
  if (working_set_bytes > 0) controller_->AddReplicaDemand({working_set_bytes, max_growth_units});
}

void Resizer::SaveHotPages(int64_t deadline_ns) { controller_->SaveHotPages(deadline_ns); }

control::ComputeStatus Resizer::GetStatus() { return controller_->GetStatus(); }

std::vector<control::ResizeEvent> Resizer::GetHistory() {
  return controller_->GetHistoryKeeper().GetHistory();
}

void Resizer::NotifyActivity() { controller_->RecordRequest(); }

void Resizer::NotifyCpuPressure() { controller_->NotifyShortage(); }

void Resizer::RegisterSqlObjects(sql::VirtualTableRegistry& registry) {
  RegisterResizingObjects(*controller_, registry);
}

}  // namespace tusker::resizing
