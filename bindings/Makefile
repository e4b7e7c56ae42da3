# Builds and checks the packages for other languages, after `make lib` in the parent directory.
# docs/bindings.md lists the Debian packages that this needs.
PYTHON ?= /usr/bin/python3
JNA_JAR ?= /usr/share/java/jna.jar
LIBRARY := ../bin/libholdfast.so
STAGE := ../out/bindings
DIST := ../dist
MACHINE := $(shell uname -m)
PYTHON_SOURCES := python/holdfast ../examples/python ../test/e2e/testdata/bindings
JAVA_SOURCES := $(wildcard java/src/holdfast/*.java)
JAVA_PROGRAMS := $(wildcard ../examples/java/*.java ../test/e2e/testdata/bindings/*.java)
JAVAC := javac --release 17 -Xlint:all,-path -Werror -cp $(JNA_JAR)

.PHONY: packages wheel jar lint

packages: wheel jar

wheel:
	rm -rf $(STAGE)/python $(DIST)/holdfast-*.whl
	mkdir -p $(STAGE)
	cp -r python $(STAGE)/python
	cp ../LICENSE $(STAGE)/python
	cp $(LIBRARY) $(STAGE)/python/holdfast
	$(PYTHON) -m build --wheel --no-isolation --config-setting=--build-option=--plat-name=linux_$(MACHINE) --outdir $(DIST) $(STAGE)/python

# JNA looks for the library in a directory such as linux-x86-64.
jar:
	rm -rf $(STAGE)/java
	$(JAVAC) -d $(STAGE)/java $(JAVA_SOURCES)
	install -D $(LIBRARY) $(STAGE)/java/linux-$(subst _,-,$(MACHINE))/libholdfast.so
	install -D -m 644 ../LICENSE $(STAGE)/java/META-INF/LICENSE
	mkdir -p $(DIST)
	jar --create --file $(DIST)/holdfast.jar -C $(STAGE)/java .

lint:
	$(PYTHON) -m flake8 --max-line-length 160 $(PYTHON_SOURCES)
	$(PYTHON) -m mypy --strict --cache-dir $(STAGE)/mypy $(PYTHON_SOURCES)
	$(JAVAC) -d $(STAGE)/lint $(JAVA_SOURCES) $(JAVA_PROGRAMS)
	checkstyle -c java/checkstyle.xml $(JAVA_SOURCES) $(JAVA_PROGRAMS)
	$(CC) -std=c99 -Wall -Wextra -Wpedantic -Werror -fsyntax-only -I c ../examples/c/*.c ../test/e2e/testdata/bindings/*.c
