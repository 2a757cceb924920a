// A clang-tidy plugin whose only check keeps the other checks out of system headers.
//
// clang-tidy 14 matches every declaration of a translation unit, and then discards the findings
// that are in system headers. That is most of its time. See journal/ci-time.md.
#include <clang-tidy/ClangTidyCheck.h>
#include <clang-tidy/ClangTidyModule.h>
#include <clang-tidy/ClangTidyModuleRegistry.h>
#include <llvm/ADT/STLExtras.h>
#include <llvm/ADT/StringSet.h>

#include <iterator>
#include <vector>

namespace rpstore {
namespace {

// Appends the named classes that are declared directly in `context` or in a namespace inside it.
void CollectNamespaceClasses(const clang::DeclContext& context,
                             std::vector<clang::CXXRecordDecl*>& classes) {
  for (clang::Decl* declaration : context.decls()) {
    if (llvm::isa<clang::NamespaceDecl, clang::LinkageSpecDecl>(declaration)) {
      CollectNamespaceClasses(*llvm::cast<clang::DeclContext>(declaration), classes);
    } else if (auto* record = llvm::dyn_cast<clang::CXXRecordDecl>(declaration);
               record != nullptr && record->getIdentifier() != nullptr && context.isFileContext()) {
      classes.push_back(record);
    }
  }
}

class ProjectScopeCheck : public clang::tidy::ClangTidyCheck {
 public:
  using ClangTidyCheck::ClangTidyCheck;

  // The translation unit is matched before its children are traversed.
  void registerMatchers(clang::ast_matchers::MatchFinder* finder) override {
    finder->addMatcher(clang::ast_matchers::translationUnitDecl(), this);
  }

  void check(const clang::ast_matchers::MatchFinder::MatchResult& result) override {
    const auto is_in_project = [&](const clang::Decl* declaration) {
      const clang::SourceLocation location = declaration->getLocation();
      return location.isInvalid() || !result.SourceManager->isInSystemHeader(location);
    };
    const clang::TranslationUnitDecl& unit = *result.Context->getTranslationUnitDecl();
    std::vector<clang::Decl*> scope;
    llvm::copy_if(unit.decls(), std::back_inserter(scope), is_in_project);

    // bugprone-forward-declaration-namespace compares the classes that have the same name.
    std::vector<clang::CXXRecordDecl*> classes;
    CollectNamespaceClasses(unit, classes);
    llvm::StringSet<> project_class_names;
    for (const clang::CXXRecordDecl* record : classes) {
      if (is_in_project(record)) project_class_names.insert(record->getName());
    }
    for (clang::CXXRecordDecl* record : classes) {
      if (!is_in_project(record) && project_class_names.contains(record->getName())) {
        scope.push_back(record);
      }
    }
    result.Context->setTraversalScope(scope);
  }
};

class ProjectScopeModule : public clang::tidy::ClangTidyModule {
 public:
  void addCheckFactories(clang::tidy::ClangTidyCheckFactories& factories) override {
    factories.registerCheck<ProjectScopeCheck>("rpstore-project-scope");
  }
};

const clang::tidy::ClangTidyModuleRegistry::Add<ProjectScopeModule> kRegistration(
    "rpstore-module", "Restricts the checks to the project's declarations.");

}  // namespace
}  // namespace rpstore
