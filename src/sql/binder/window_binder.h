#pragma once

#include "sql/binder/binder_part.h"

namespace tusker::sql {

// Binds window functions and their frames.
class WindowBinder : BinderPart {
 public:
  using BinderPart::BinderPart;

  BoundExpression* BindWindowCall(const ast::Expression& syntax, const ResolvedCall& call);

 private:
  ast::Window ExpandWindow(const ast::Window& syntax, size_t visible_window_count);
  BoundWindow BindWindow(const ast::Window& syntax);
  BoundFrameEdge BindFrameEdge(const ast::FrameEdge& syntax, BoundWindow& window);
};

}  // namespace tusker::sql
